package logstore

import (
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A SharedReduction is an importer's Reduction, for a replica that is to make none. See journal/two-work-and-one-borrows.md.
type SharedReduction struct {
	Outlines []Outline
	Added    Tally // what the blocks add to its Spans, which are all that the importer held of their origin
	Run      []byte
}

// Share returns the reduction for a third replica.
func (r *Reduction) Share() *SharedReduction {
	return &SharedReduction{r.Outlines, r.added, r.Run}
}

// Digest is the same for two sound replicas' reductions of the same blocks, unless only one holds a copy of a record in those. It is zero for nil.
func (r *Reduction) Digest() record.Sum {
	if r == nil {
		return record.Sum{}
	}
	return record.SumOf(wire.MustMarshal([]any{r.Outlines, r.added.Count, r.added.Sum, xxh3.Hash128(r.Run).Bytes()}))
}

// Borrow returns a reduction of some blocks without unpacking them. It returns nil unless the shared one has
// the Digest of a second replica's, and is true of what this one holds too.
func (l *Ledger) Borrow(blocks []block.Block, shared *SharedReduction, seconded record.Sum) *Reduction {
	r := &Reduction{Outlines: shared.Outlines, Run: shared.Run, added: shared.Added}
	if len(r.Outlines) != len(blocks) || r.Digest() != seconded {
		return nil
	}
	defer l.readers.enter()()
	log := blocks[0].Span.Log
	held, counted, err := l.count(log.Partition, log.Origin, trustAny)
	if err != nil {
		return nil
	}
	_, more, ok := divide(counted, r.added.Spans)
	if !ok || l.mayShareRecords(more, r.Outlines) {
		return nil
	}
	r.Tally = Tally{
		Spans: frontier.Union(slices.Concat(held.Spans, block.Spans(blocks))),
		Count: held.Count + r.added.Count, Sum: held.Sum.Plus(r.added.Sum), Adopted: held.Adopted,
	}
	return r
}

// mayShareRecords reports false only if no record of some parts can be a copy of one in some blocks.
func (l *Ledger) mayShareRecords(parts []part, blocks []Outline) bool {
	if len(parts) == 0 {
		return false
	}
	for _, b := range blocks {
		var sessions []surveyed
		for key, numbers := range b.Survey.all {
			sessions = append(sessions, surveyed{key: key, seqRange: numbers})
		}
		for _, p := range parts {
			if p.piece == nil {
				return true
			} else if p.piece.kinds&b.Kinds == 0 {
				continue
			}
			if s, err := l.surveyOf(p.piece); err != nil || len(overlapsOf(sessions, s)) > 0 {
				return true
			}
		}
	}
	return false
}
