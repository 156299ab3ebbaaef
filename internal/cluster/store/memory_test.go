package store

import (
	"testing"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/budget"
)

func TestAnImportsRoomFollowsTheBudget(t *testing.T) {
	large := new(summarysync.Piece)
	large.Signed.Body = make([]byte, 16<<20)
	for memory, want := range map[budget.Size]int64{256 << 20: 8 << 20, 1 << 30: 32 << 20, 64 << 30: 32 << 20} {
		b, _ := budget.New(memory)
		im := (&Store{Config: Config{Budget: b}}).newImporter("tessaly")
		if got := im.roomFor(large); got != want || !im.room.TryAcquire(got) || im.room.TryAcquire(1) {
			t.Errorf("with %s a large piece takes %d bytes; want all the room, which is %d", memory, got, want)
		}
	}
}

func TestTheNewestPartialIsKeptWhateverItsSize(t *testing.T) {
	p := partials{limit: 100}
	span := func(to uint64) frontier.Span { return frontier.Span{Range: frontier.Range{To: to}} }
	p.set(span(1), 1, make([]byte, 50))
	p.set(span(2), 2, make([]byte, 500))
	if got := p.of([]frontier.Span{span(2)}).offsets(); len(got) != 1 || got[2] != 500 {
		t.Errorf("it would resume at %v", got)
	}
}
