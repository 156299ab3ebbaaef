package fetch

import (
	"testing"

	"example.org/entente/internal/model/frontier"
)

func TestTheNewestPartialIsKeptWhateverItsSize(t *testing.T) {
	p := partials{limit: 100}
	span := func(to uint64) frontier.Span { return frontier.Span{Range: frontier.Range{To: to}} }
	p.set(span(1), 1, make([]byte, 50))
	p.set(span(2), 2, make([]byte, 500))
	if got := p.of([]frontier.Span{span(2)}).offsets(); len(got) != 1 || got[2] != 500 {
		t.Errorf("it would resume at %v", got)
	}
}
