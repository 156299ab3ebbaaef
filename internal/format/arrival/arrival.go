// Package arrival reads the journal in which release 0.2.0 noted what came from other networks.
// Nothing writes it now, since checkpoints say the same.
package arrival

import (
	"errors"
	"fmt"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// attribute names the format of an entry's value.
const attribute = "arrivals 1"

// An Entry is what one store saw come from one network within a stamp.
type Entry struct {
	Store            string
	Stamp            record.Stamp
	Network, Gateway string // both empty for a file
	Spans            []frontier.Span
	Summaries        []frontier.Span // what the pieces of summaries stand for
	Documents        []trust.DocumentID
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

// Read returns the entry that a record holds.
func Read(r *record.Record) (Entry, error) {
	var v stored
	if err := wire.Unmarshal([]byte(r.Value.Text), &v); err != nil || r.Attribute != attribute {
		return Entry{}, errors.Join(fmt.Errorf("an entry of the journal of arrivals is not in the format %q", attribute), err)
	}
	return Entry{r.Teller.Source, r.Stamp, v.Network, v.Gateway, ungroup(v.Spans), ungroup(v.Summaries), v.Documents}, nil
}
