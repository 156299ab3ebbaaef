package ledger

import (
	"entente/internal/block"
	"entente/internal/column"
	"entente/internal/frontier"
	"entente/internal/record"
	"entente/internal/spare"
	"entente/internal/storage/run"
)

// ManyRecords is the number from which some blocks of one partition and origin are worth a Reduction.
const ManyRecords = 1024

// A Reduction is all that a replica needs of some blocks besides their bytes. Their
// importer makes it while it verifies them, so that no other unpacks them. See journal/one-pass.md.
type Reduction struct {
	_        struct{}  `cbor:",toarray"`
	Outlines []Outline // one for each block
	Tally    Tally     // of the blocks, and of all that the importer held of their origin
	Run      []byte    `cbor:"-"` // for the picture
	Adopted  bool      `cbor:"-"` // another replica made it
}

var builders spare.List[run.Builder]

// Reduce goes once through some blocks of one origin's shared logs in one partition, by way of
// their checks. The result is worth nothing unless every one of those then passes.
func (l *Ledger) Reduce(checks []*block.Check) (*Reduction, error) {
	defer l.readers.enter()()
	log := checks[0].Block.Span.Log
	held, counted, err := l.count(log.Partition, log.Origin, trustAny)
	if err != nil {
		return nil, err
	}
	r := &Reduction{Outlines: make([]Outline, len(checks))}
	feeds, spans := make([]*column.Feed, len(checks)), make([]frontier.Span, len(checks))
	for i, c := range checks {
		if feeds[i], err = c.Feed(); err != nil {
			return nil, err
		}
		r.Outlines[i].Survey, spans[i] = surveyFeed(feeds[i]), c.Block.Span
	}
	builder := builders.Take()
	defer builders.GiveBack(builder)
	r.Tally, err = l.extend(held, counted, spans, feeds, func(p *column.Part, kind kinds, sum record.Sum) {
		r.Outlines[p.Feed].Kinds |= kind
		builder.AddPart(p.Records, sum)
	})
	for i, f := range feeds {
		r.Outlines[i].Plain = f.Size()
	}
	if r.Run = builder.Close(); err != nil {
		return nil, err
	}
	return r, nil
}
