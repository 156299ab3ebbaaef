package ledger

import (
	"entente/internal/block"
	"entente/internal/frontier"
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
	sources, spans := make([]Things, len(checks)), make([]frontier.Span, len(checks))
	for i, c := range checks {
		sources[i], spans[i] = outlined(c.Each, &r.Outlines[i]), c.Block.Span
	}
	builder := builders.Take()
	defer builders.GiveBack(builder)
	r.Tally, err = l.extend(held, counted, spans, merged(sources), builder.Add)
	if r.Run = builder.Close(); err != nil {
		return nil, err
	}
	return r, nil
}
