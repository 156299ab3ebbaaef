package timekeeper

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

// suspend stops some machines for three hours, in which another tells the time. Each is asked for it as they resume, and hears first from the others of them.
func (w *world) suspend(frozen []*store, running *store) {
	for _, s := range frozen {
		s.host.Pause(true)
		s.setRate(0)
	}
	time.Sleep(20 * time.Second)
	w.advance(3 * time.Hour)
	time.Sleep(10 * time.Second)
	running.now()
	sever := func(cut memnet.Cut) {
		for _, s := range frozen {
			for _, other := range s.stores {
				if !slices.Contains(frozen, other) {
					w.net.Cut(s.node, other.node, cut)
					w.net.Cut(other.node, s.node, cut)
				}
			}
		}
	}
	sever(memnet.Silent)
	for _, s := range frozen {
		s.setRate(1)
		s.host.Pause(false)
		go s.try()
	}
	time.Sleep(1500 * time.Millisecond)
	sever(memnet.Whole)
}

// The world's own check fails if a reading is provably earlier than one that came before it.
func TestNoFrozenMinorityBendsAStamp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		size := 4 + int(seed%6)
		t.Run(fmt.Sprint(size, " stores, seed ", seed), func(t *testing.T) {
			simulate(t, seed, []int{size}, func(w *world) {
				r, stores := rand.New(rand.NewPCG(seed, 3)), slices.Clone(w.sites[0].stores[1:])
				time.Sleep(10 * time.Second)
				if members := stores[0].keeper.Stats().Members; seed%12 < 6 {
					r.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
					slices.SortStableFunc(stores, func(a, b *store) int {
						return int(min(setOf(members, b.node), 1)) - int(min(setOf(members, a.node), 1))
					})
				} else {
					slices.Reverse(stores) // neighbours
				}
				frozen := stores[:size/2]
				w.suspend(frozen, w.sites[0].stores[0])
				time.Sleep(20 * time.Second)
				frozen[0].now()
			})
		})
	}
}

func TestExactClocksGainNothing(t *testing.T) {
	var w wallWatch
	r, counter := rand.New(rand.NewPCG(1, 1)), time.Duration(0)
	for range 100_000 {
		counter += memberPeriod + time.Duration(r.Int64N(int64(5*time.Millisecond)))
		sample := wallSample{Era: 1, Time: interval{counter - margin, counter + margin}, WallMS: (counter + 300*time.Microsecond).Milliseconds()}
		sample.Counter.Elapsed = counter
		w.add(sample, 0)
	}
	if w.Gain.Unstated > 2 {
		t.Errorf("the wall clock is said to have gained %d ms", w.Gain.Unstated)
	}
}

func TestNoFrozenMinorityOfALargeNetworkBendsAStamp(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{mostCanvassed + 1}, func(w *world) {
		stores := w.sites[0].stores
		time.Sleep(10 * time.Second)
		w.suspend(stores[len(stores)/2+1:], stores[0])
		time.Sleep(20 * time.Second)
		var early time.Duration
		order := w.order()
		w.locked(func() {
			first := w.seen[1] // the reading of the store that ran on, which follows its floor
			for _, o := range w.seen[2:] {
				if floor, related := order.Floor(first.era, first.Earliest, o.era); related {
					early = max(early, time.Duration(floor-o.Latest)*time.Millisecond)
				}
			}
			w.seen = nil
		})
		knownissue.Shows(w.t, "frozen-minority-of-a-large-network", early > time.Hour, "a later reading is %v earlier", early)
	})
}
