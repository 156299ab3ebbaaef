// Package arrival is the format of the journal of arrivals: what came from other networks,
// when by the home timeline, and by which way. Blocks are joined and summaries retired,
// so nothing else can say afterwards what a network knew at some time.
package arrival

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// attribute names the format of an entry's value.
const attribute = "arrivals 1"

// A Way is where something came from. Both names are empty for a file.
type Way struct{ Network, Gateway string }

// Goods are what came.
type Goods struct {
	Spans     []frontier.Span
	Summaries []frontier.Span // what the pieces of summaries stand for
	Documents []trust.DocumentID
}

// Len returns the number of spans and documents.
func (g *Goods) Len() int { return len(g.Spans) + len(g.Summaries) + len(g.Documents) }

// Add adds more goods.
func (g *Goods) Add(more Goods) {
	g.Spans, g.Summaries = append(g.Spans, more.Spans...), append(g.Summaries, more.Summaries...)
	g.Documents = append(g.Documents, more.Documents...)
}

// An Entry is what one store took by one way within a stamp.
type Entry struct {
	Store string
	Stamp record.Stamp
	Way
	Goods
}

// stored is an entry's value.
type stored struct {
	_                struct{} `cbor:",toarray"`
	Network, Gateway string
	Spans, Summaries []ranges
	Documents        []trust.DocumentID
}

// ranges are spans that share all but their partitions and positions.
type ranges struct {
	_      struct{} `cbor:",toarray"`
	Origin string
	Life   frontier.Life
	Lane   frontier.Lane
	Ranges [][3]uint64 // partition, first position and length
}

func group(spans []frontier.Span) (groups []ranges) {
	at := map[frontier.Log]int{}
	for _, s := range frontier.Union(slices.Clone(spans)) {
		log := s.Log
		log.Partition = 0
		if _, ok := at[log]; !ok {
			at[log], groups = len(groups), append(groups, ranges{Origin: log.Origin, Life: log.Life, Lane: log.Lane})
		}
		g := &groups[at[log]]
		g.Ranges = append(g.Ranges, [3]uint64{uint64(s.Log.Partition), s.Range.From, uint64(s.Len())})
	}
	return groups
}

func ungroup(groups []ranges) (spans []frontier.Span) {
	for _, g := range groups {
		for _, r := range g.Ranges {
			log := frontier.Log{Origin: g.Origin, Life: g.Life, Partition: record.Partition(r[0]), Lane: g.Lane}
			spans = append(spans, frontier.Span{Log: log, Range: frontier.Range{From: r[1], To: r[1] + r[2]}})
		}
	}
	return spans
}

// Thing returns the private thing that has the entries whose stamps end in the minute of a label.
func Thing(label time.Time) string {
	return block.PrivatePrefix + "arrivals/" + label.UTC().Format("2006-01-02T15:04")
}

// Record returns the entry as the home network stores it. Its stamp must have an end.
func (e *Entry) Record(home string, seq uint64) record.Record {
	_, latest := e.Stamp.Labels()
	value := stored{Network: e.Network, Gateway: e.Gateway, Spans: group(e.Spans), Summaries: group(e.Summaries), Documents: e.Documents}
	return record.Record{
		Thing: Thing(*latest), Attribute: attribute, Teller: record.Intern(home, e.Store, "arrivals", "", ""), Seq: seq,
		Value: record.TextValue(string(wire.MustMarshal(value))), ObservedAt: record.NoReading, Stamp: e.Stamp, HomeOnly: true,
	}
}

// Read is the reverse of Record.
func Read(r *record.Record) (Entry, error) {
	var v stored
	if err := wire.Unmarshal([]byte(r.Value.Text), &v); err != nil || r.Attribute != attribute {
		return Entry{}, errors.Join(fmt.Errorf("an entry of the journal of arrivals is not in the format %q", attribute), err)
	}
	return Entry{r.Teller.Source, r.Stamp, Way{v.Network, v.Gateway}, Goods{ungroup(v.Spans), ungroup(v.Summaries), v.Documents}}, nil
}
