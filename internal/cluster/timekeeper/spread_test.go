package timekeeper

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// mimic makes this store's counter jump, so that its clock for the era reads what another's does.
func (s *store) mimic(other *store) {
	offset := func(s *store) time.Duration {
		s.keeper.mu.Lock()
		defer s.keeper.mu.Unlock()
		if t := s.keeper.current; t != nil {
			return t.offset
		}
		return 0
	}
	apart := offset(other) - offset(s)
	s.w.locked(func() { s.count += other.countLocked() - s.countLocked() + apart })
}

// The healthy clocks drift apart between polls, and the faulty one passes from behind both to ahead of both.
func TestOneFaultyClockOfThreeStretchesNoGap(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		stores[0].now()
		time.Sleep(10 * time.Second)
		stores[0].setRate(0.99991)
		stores[1].setRate(1.00009)
		stores[2].setRate(0.99991)
		w.advance(time.Hour)
		first := stores[0].now()
		w.locked(func() { stores[2].count += stores[1].countLocked() - stores[0].countLocked() })
		second := stores[1].now()
		gap, truth := time.Duration(second.Earliest-first.Latest)*time.Millisecond, second.returned-first.called
		if first.era != second.era || gap > truth {
			w.t.Errorf("a gap of at most %v is called at least %v, from era %d to %d", truth, gap, first.Era, second.Era)
		}
	})
}

// The faulty clocks take the side of one healthy clock after another, while those drift apart and lose sight of each other.
func TestFaultyClocksThatChangeSidesBendNoEra(t *testing.T) {
	t.Parallel()
	for seed := range 5 * *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			rng, size := rand.New(rand.NewPCG(seed, 1)), []int{3, 3, 5, 3, 7}[seed%5]
			upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
			simulate(t, seed, []int{size}, func(w *world) {
				stores := w.sites[0].stores
				stores[0].now()
				time.Sleep(upTo(6 * time.Second))
				rng.Shuffle(size, func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
				faulty, healthy := stores[:min(size/2, 2)], stores[min(size/2, 2):]
				for i, s := range healthy {
					s.setRate(1 + float64(i%2*2-1)*(100+99*rng.Float64())*1e-6)
				}
				for range 25 {
					a, b := healthy[rng.IntN(len(healthy))], healthy[rng.IntN(len(healthy))]
					switch rng.IntN(6) {
					case 0:
						w.each(func(s *store) { s.cut(memnet.Whole, true) })
					case 1:
						w.each(func(s *store) { s.cut(memnet.Whole, true) })
						a.cut(memnet.Silent, true)
					case 2:
						w.net.Cut(a.node, b.node, memnet.Silent)
						w.net.Cut(b.node, a.node, memnet.Silent)
					case 3:
						time.Sleep(upTo(5 * time.Second))
					default:
						w.advance(upTo([]time.Duration{10 * time.Minute, 36 * time.Hour}[rng.IntN(2)]))
					}
					for _, side := range []*store{a, b} {
						for _, s := range faulty {
							s.mimic(side)
						}
						side.try()
						time.Sleep(upTo([]time.Duration{time.Millisecond, 200 * time.Millisecond}[rng.IntN(2)]))
					}
				}
			})
		})
	}
}

// A member that is away would otherwise widen every stamp by 35 seconds a side for each day.
func TestAMemberThatStaysAwayWidensNoStamp(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause", "cut"} {
		for _, size := range []int{3, 5} {
			simulate(t, 15, []int{size}, func(w *world) {
				site := w.sites[0]
				time.Sleep(5 * time.Second)
				for i, victim := range site.stores {
					other := site.stores[(i+1)%size]
					mend := minorityFaults[fault](victim)
					for range 3 {
						w.advance(24 * time.Hour)
						if o := other.now(); o.width() > tight || o.took > time.Second {
							w.t.Errorf("%s of one in %d: a reading took %v and is %v wide", fault, size, o.took, o.width())
						}
					}
					stop := load(47*time.Millisecond, other)
					time.Sleep(3 * time.Second)
					mend()
					time.Sleep(3 * time.Second)
					w.wantSmooth(stop, 10*time.Millisecond)
				}
				site.wantEras(1)
			})
		}
	}
}
