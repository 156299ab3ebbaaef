package logstore

import "example.org/entente/internal/model/frontier"

// Replay yields the records that are held of a span and not recalled, a block at a time. An imported
// block cannot be cut, so it may reach beyond the span.
func (l *Ledger) Replay(s frontier.Span, yield func(frontier.Span, Things) error) error {
	defer l.readers.enter()()
	rest := s.Range
	for _, p := range l.visibleParts(s) {
		want := p.Within(rest)
		if want.Len() == 0 {
			continue
		}
		if rest.From = p.To; p.cuttable() {
			p = p.cut(want)
		}
		things, err := l.thingsIn(p)
		if err == nil {
			err = yield(p.span(), things)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) thingsIn(p part) (Things, error) {
	if !p.wholePiece() {
		set, err := l.unpack(p)
		return thingsOf(set), err
	}
	b, err := l.read(p.piece)
	if err != nil {
		return nil, err
	}
	return b.Each, nil
}
