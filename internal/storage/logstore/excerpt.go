package logstore

import (
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// ErrInexact means that some records are not held, or cannot be told from others of their block. Another replica may do better.
var ErrInexact = errors.New("its records are not held, or cannot be told from later ones")

// An Excerpt is what one block or set has of some spans. It stays readable whatever becomes of the ledger.
type Excerpt struct {
	Log     frontier.Log
	Records int // at most
	Things  Things
}

// Excerpts returns exactly the records of an earlier frontier, some perhaps twice. If things
// is not nil, it keeps only theirs. They are given in order, and once each. One that has since been recalled comes as its twin.
func (l *Ledger) Excerpts(held frontier.Frontier, things []string) (excerpts []Excerpt, _ error) {
	defer l.readers.enter()()
	if len(held) > 0 {
		held = l.Marks(held[0].Log.Partition).withTwins(held)
	}
	for _, e := range held {
		var got frontier.Ranges
		for _, p := range l.parts(frontier.Span{Log: e.Log, Range: frontier.Range{From: e.Held[0].From, To: e.Held[len(e.Held)-1].To}}) {
			if unwanted := e.Held.Lacks(p.Range); len(unwanted) == 1 && unwanted[0] == p.Range {
				continue
			}
			known, records, err := l.excerpt(p, e.Held, things)
			if err != nil {
				return nil, err
			}
			for _, r := range known {
				got = got.Plus(r)
			}
			if len(known) > 0 {
				excerpts = append(excerpts, Excerpt{e.Log, frontier.Count(known.Spans(e.Log)), records})
			}
		}
		for _, r := range e.Held {
			if lacking := got.Lacks(r); len(lacking) > 0 {
				return nil, fmt.Errorf("%s: %w", lacking.Spans(e.Log)[0], ErrInexact)
			}
		}
	}
	return excerpts, nil
}

// Around returns some spans, with whatever cannot be told from them. Imported blocks may overlap,
// so Excerpts may be unable to give what lies between two earlier frontiers, though it can give both.
func (l *Ledger) Around(some frontier.Frontier) (frontier.Frontier, error) {
	defer l.readers.enter()()
	spans := some.Spans()
	for _, span := range some.Spans() {
		for _, p := range l.parts(span) {
			if p.cuttable() || span.Range.Contains(p.Range) {
				continue
			}
			b, err := l.read(p.piece)
			if err != nil {
				return nil, err
			}
			around, err := b.Around(frontier.Ranges{span.Range})
			if err != nil {
				return nil, err
			}
			spans = append(spans, around.Spans(span.Log)...)
		}
	}
	return frontier.Of(spans), nil
}

func (l *Ledger) excerpt(p part, wanted frontier.Ranges, things []string) (known frontier.Ranges, _ Things, err error) {
	whole := len(wanted.Lacks(p.Range)) == 0
	var b *block.Block
	switch {
	case p.piece != nil:
		b, err = l.read(p.piece)
	case whole:
		return frontier.Ranges{p.Range}, sifted(thingsOf(*p.set), things, nil), nil
	default:
		b = new(p.set.Pack())
	}
	switch {
	case err != nil:
		return nil, nil, err
	case whole && things == nil:
		return frontier.Ranges{p.Range}, b.Each, nil
	case whole:
		return frontier.Ranges{p.Range}, func(yield func([]record.Record) bool) error { return b.Select(things, yield) }, nil
	}
	known, inside, err := b.Within(wanted)
	return known, sifted(b.Each, things, inside), err
}

// sifted keeps the records of some things that are inside, by their places. Either list may be nil, for all.
func sifted(all Things, things []string, inside []bool) Things {
	return func(yield func([]record.Record) bool) error {
		var kept []record.Record
		passed := 0
		return all(func(run []record.Record) bool {
			_, wanted := slices.BinarySearch(things, run[0].Thing)
			kept = kept[:0]
			for i := 0; i < len(run) && (wanted || things == nil); i++ {
				if inside == nil || inside[passed+i] {
					kept = append(kept, run[i])
				}
			}
			passed += len(run)
			return len(kept) == 0 || yield(kept)
		})
	}
}

// withSeams returns a block as it is stored. An imported one keeps the seams of the pieces that it is about to replace.
// If those cannot be read it goes without, and Excerpts refuses the frontiers that needed them.
func (l *Ledger) withSeams(b *block.Block) *block.Block {
	if b.Positions != nil || b.Span.Log.Origin == l.Home {
		return b
	}
	defer l.readers.enter()()
	var within []*block.Block
	for _, p := range l.parts(b.Span) {
		if p.piece != nil && b.Span.Range.Contains(p.Range) {
			small, err := l.read(p.piece)
			if err != nil {
				return b
			}
			within = append(within, small)
		}
	}
	if len(within) == 0 {
		return b
	}
	if seamed, err := b.Replacing(within); err == nil {
		return seamed
	}
	return b
}
