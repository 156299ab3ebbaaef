package ledger

import (
	"bytes"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/record"
	"entente/internal/wire"
)

// Contradiction returns the head of a held block that cannot be of the same history as the verified
// block b, because their spans overlap by more than their records do. If there is none it
// sets b.Agreed, so that a replica which holds the same need not unpack b to look again.
func (l *Ledger) Contradiction(b *block.Block) (*block.Head, error) {
	defer l.readers.enter()()
	var heads []block.Head
	var sets []block.Set
	var parts []part
	var digest record.Sum
	numbers := newSurveyor()
	defer numbers.end()
	for _, p := range l.parts(b.Span) {
		if p.piece == nil {
			continue
		}
		held, err := l.read(p.piece)
		if err != nil {
			return nil, err
		}
		if held.Span == b.Span && bytes.Equal(held.Body, b.Body) {
			continue
		}
		set, err := held.Open()
		if err != nil {
			return nil, err
		}
		heads, sets, parts = append(heads, held.Head()), append(sets, set), append(parts, p)
		numbers.add(set.Records)
		for i := range set.Records {
			digest = digest.Plus(set.Records[i].Sum())
		}
	}
	if digest = digest.Plus(record.SumOf(wire.MustMarshal(frontier.Union(spansOf(parts))))); len(sets) == 0 || digest == b.Agreed {
		return nil, nil
	}
	// Of a large block, few records can be among those of a small one.
	offered := block.Set{Span: b.Span}
	if err := b.Each(func(run []record.Record) bool {
		for i := range run {
			if numbers.spans(&run[i]) {
				offered.Records = append(offered.Records, run[i])
			}
		}
		return true
	}); err != nil {
		return nil, err
	}
	for i, set := range sets {
		if !offered.Agrees(set) {
			return &heads[i], nil
		}
	}
	b.Agreed = digest
	return nil, nil
}
