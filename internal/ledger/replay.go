package ledger

import (
	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/record"
)

// Things yields some records a thing at a time, in order of name.
type Things = func(yield func(records []record.Record) bool) error

// Replay yields the records that are held of a span, a block at a time. An imported
// block cannot be cut, so it may reach beyond the span.
func (l *Ledger) Replay(s frontier.Span, yield func(frontier.Span, Things) error) error {
	defer l.readers.enter()()
	rest := s.Range
	for _, p := range l.parts(s) {
		want := p.Within(rest)
		if want.Len() == 0 {
			continue
		}
		rest.From = p.To
		var err error
		if p.piece != nil && (want == p.Range || !p.piece.cuttable) {
			var b *block.Block
			if b, err = l.read(p.piece); err == nil {
				err = yield(b.Span, b.Each)
			}
		} else {
			var set block.Set
			if set, err = l.unpack(p); err == nil {
				set = set.Cut(want)
				err = yield(set.Span, func(each func([]record.Record) bool) error { set.Each(each); return nil })
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
