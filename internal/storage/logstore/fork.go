package logstore

import (
	"bytes"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Contradiction returns the head of a held block that cannot be of the same history as the verified
// block b, because their spans overlap by more than their records do. If there is none it
// sets b.Agreed, so that a replica which holds the same need not unpack b to look again.
func (l *Ledger) Contradiction(b *block.Block) (*block.Head, error) {
	defer l.readers.enter()()
	o, err := l.overlapOf(b)
	if o == nil {
		return nil, err
	}
	defer o.numbers.end()
	if err := column.Merge([]*column.Feed{b.Feed()}, func(p *column.Part) bool { o.take(p.Records); return true }); err != nil {
		return nil, err
	}
	return o.contradiction(), nil
}

// An overlap is the held blocks that share positions with an offered one.
type overlap struct {
	block   *block.Block
	heads   []block.Head
	sets    []block.Set
	digest  record.Sum
	numbers *surveyor       // of the sets, for the caller to end
	offered []record.Record // those of the block that lie among them
}

// overlapOf returns nil if there is nothing to compare. The caller has entered l.readers.
func (l *Ledger) overlapOf(b *block.Block) (*overlap, error) {
	o := overlap{block: b}
	var parts []part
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
		o.heads, o.sets, parts = append(o.heads, held.Head()), append(o.sets, set), append(parts, p)
		for i := range set.Records {
			o.digest = o.digest.Plus(set.Records[i].Sum())
		}
	}
	if o.digest = o.digest.Plus(record.SumOf(wire.MustMarshal(frontier.Union(spansOf(parts))))); len(parts) == 0 || o.digest == b.Agreed {
		return nil, nil
	}
	o.numbers = newSurveyor()
	for _, set := range o.sets {
		o.numbers.add(set.Records)
	}
	return &o, nil
}

// take is given all of the offered block, in order. Few of a large one's records can be among those of a small one.
func (o *overlap) take(records []record.Record) {
	for i := range records {
		if o.numbers.spans(&records[i]) {
			o.offered = append(o.offered, records[i])
		}
	}
}

func (o *overlap) contradiction() *block.Head {
	for i, set := range o.sets {
		if !(block.Set{Span: o.block.Span, Records: o.offered}).Agrees(set) {
			return &o.heads[i]
		}
	}
	o.block.Agreed = o.digest
	return nil
}
