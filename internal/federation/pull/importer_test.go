package pull

import (
	"testing"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/platform/budget"
)

func TestAnImportsRoomFollowsTheBudget(t *testing.T) {
	large := new(summarysync.Piece)
	large.Signed.Body = make([]byte, 16<<20)
	for memory, want := range map[budget.Size]int64{256 << 20: 8 << 20, 1 << 30: 32 << 20, 64 << 30: 32 << 20} {
		b, _ := budget.New(memory)
		im := (&Puller{Config: Config{Budget: b}}).newImporter("tessaly")
		if got := im.roomFor(large); got != want || !im.room.TryAcquire(got) || im.room.TryAcquire(1) {
			t.Errorf("with %s a large piece takes %d bytes; want all the room, which is %d", memory, got, want)
		}
	}
}
