package webhook

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
)

func TestStandingsAreKeptAsAMapWouldKeepThem(t *testing.T) {
	rng, known, model := rand.New(rand.NewPCG(1, 2)), told{}, map[answer.CaseID]standing{}
	for range 20_000 {
		id, to := answer.CaseID(rng.Uint64()&0x8001_0000_0003_8101), standing(rng.IntN(256)*rng.IntN(2))
		if known.of(id) != model[id] {
			t.Fatalf("%x stands at %d, want %d", uint64(id), known.of(id), model[id])
		}
		known.set(id, to)
		if known.see(id); to == 0 {
			delete(model, id)
		} else {
			model[id] = to
		}
	}
	if known.beginLook(); !maps.Equal(maps.Collect(known.unseen()), model) {
		t.Error("it lists other cases than it was given")
	}
}

func TestMoreNewsThanFitsAMessageIsToldInSeveralWithTheMostUrgentFirst(t *testing.T) {
	known, queue := told{}, queueOf(maxChanges+1000)
	worst := &queue[len(queue)-1]
	worst.Rank = 14_051
	for _, open := range []int{len(queue), 0} {
		changed := 0
		for message := range 3 {
			l := known.look(0)
			for some := range slices.Chunk(queue[:open], 50_000) {
				l.take(some)
			}
			n := l.end()
			if len(n.changes) > maxChanges+maxClosed || n.open != open || n.describe[worst.ID] != (message == 0 && open > 0) {
				t.Fatalf("message %d has %d changes of %d open cases; it names the worst: %t", message, len(n.changes), n.open, n.describe[worst.ID])
			}
			known.apply(pack(n.changes))
			changed += n.raised + n.closed
		}
		bytes := 0
		for _, list := range known {
			bytes += 8 * cap(list)
		}
		if changed != len(queue) || bytes > 11*open {
			t.Errorf("of %d cases it told of %d, and keeps %d in %d bytes", len(queue), changed, open, bytes)
		}
	}
}
