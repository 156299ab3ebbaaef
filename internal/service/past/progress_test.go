package past

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/service/past/checkpoints"
)

// One link brings pieces of uneven sizes to any of several stores, each of which looks once a second.
func TestTheTimeLeftIsThatOfTheWholeNetwork(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 1))
		const perSecond, backlog = 3000, 60_000
		stores := make([]struct {
			flow
			looked time.Duration
			came   float64
		}, 1+rng.IntN(12))
		look := func(i int, at time.Duration) {
			if s := &stores[i]; s.came > 0 || s.flow != (flow{}) {
				s.flow, s.came = s.after(s.came, at-s.looked), 0
			}
			stores[i].looked = at
		}
		for i := range stores {
			stores[i].looked = -time.Duration(rng.Int64N(int64(checkpoints.LookEvery)))
		}
		var now time.Duration
		toCome := int64(backlog)
		for asked := backlog/4 + rng.Int64N(backlog/2); toCome > asked; {
			piece := 500 + rng.Int64N(2500)
			now += time.Duration(piece) * time.Second / perSecond
			for i := range stores {
				for stores[i].looked+checkpoints.LookEvery < now {
					look(i, stores[i].looked+checkpoints.LookEvery)
				}
			}
			toCome -= piece
			stores[rng.IntN(len(stores))].came += float64(piece)
		}
		whole := Progress{ToCome: toCome}
		for i := range stores {
			look(i, now)
			whole = whole.and(Progress{Flow: stores[i].flow})
		}
		if said, needed := *whole.Left(true), float64(toCome)/perSecond; said < 0.75*needed || said > 1.25*needed+1 {
			t.Errorf("seed %d: %d stores say that %.0f s are left, of %.1f", seed, len(stores), said, needed)
		}
	}
}
