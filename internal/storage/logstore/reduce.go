package logstore

import (
	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// ManyRecords is the number from which some blocks of one partition and origin are worth a Reduction.
const ManyRecords = threshold.ManyRecords

// A Reduction is all that a replica needs of some blocks besides their bytes. Their importer makes one while it
// verifies them, and another replica makes its own. The rest may Borrow it. See journal/one-pass.md.
type Reduction struct {
	Outlines []Outline // one for each block
	Tally    Tally     // of the blocks, and of all that was held of their origin
	Run      []byte    // for the picture

	added   Tally    // see SharedReduction
	tellers []uint32 // see run.Dir.Load
}

var builders freelist.List[run.Builder]

// Reduce goes once through some blocks of one origin's shared logs in one partition, by way of
// their checks. The result is worth nothing unless every one of those then passes.
func (l *Ledger) Reduce(checks []*block.Check) (*Reduction, error) {
	defer l.readers.enter()()
	feeds, spans := make([]*column.Feed, len(checks)), make([]frontier.Span, len(checks))
	overlaps := make([]*overlap, len(checks))
	for i, c := range checks {
		var err error
		if overlaps[i], err = l.overlapOf(c.Block); err != nil {
			return nil, err
		} else if overlaps[i] != nil {
			defer overlaps[i].numbers.end()
		}
		if feeds[i], err = c.Feed(); err != nil {
			return nil, err
		}
		spans[i] = c.Block.Span
	}
	r, err := l.reduce(spans, feeds, func(p *column.Part) {
		if overlaps[p.Feed] != nil {
			overlaps[p.Feed].take(p.Records)
		}
	})
	for _, o := range overlaps {
		// If there is a contradiction, Contradiction finds it again. If not, it need not unpack the block.
		if o != nil && err == nil {
			o.contradiction()
		}
	}
	return r, err
}

// ReduceVerified is Reduce for blocks that have passed their checks at another replica.
func (l *Ledger) ReduceVerified(blocks []block.Block) (*Reduction, error) {
	defer l.readers.enter()()
	feeds, spans := make([]*column.Feed, len(blocks)), make([]frontier.Span, len(blocks))
	for i := range blocks {
		feeds[i], spans[i] = blocks[i].Feed(), blocks[i].Span
	}
	return l.reduce(spans, feeds, func(*column.Part) {})
}

// reduce shows each part to also. The caller has entered l.readers.
func (l *Ledger) reduce(spans []frontier.Span, feeds []*column.Feed, also func(*column.Part)) (*Reduction, error) {
	held, counted, err := l.count(spans[0].Log.Partition, spans[0].Log.Origin, trustAny)
	if err != nil {
		return nil, err
	}
	r := &Reduction{Outlines: make([]Outline, len(feeds))}
	for i, f := range feeds {
		r.Outlines[i].Survey = surveyFeed(f)
	}
	builder := builders.Take()
	defer builders.GiveBack(builder)
	r.Tally, err = l.extend(held, counted, spans, feeds, func(p *column.Part, kind kinds, sum record.Sum) {
		r.Outlines[p.Feed].Kinds |= kind
		builder.AddPart(p.Records, sum)
		also(p)
	})
	if r.tellers, r.Run = builder.Tellers(), builder.Close(); err != nil {
		return nil, err
	}
	r.added = Tally{Spans: held.Spans, Count: r.Tally.Count - held.Count, Sum: r.Tally.Sum.Minus(held.Sum)}
	for i, f := range feeds {
		r.Outlines[i].Plain = f.Size()
	}
	return r, nil
}
