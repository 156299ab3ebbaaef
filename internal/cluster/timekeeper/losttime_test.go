package timekeeper

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/timeline"
)

func (w *world) lostTime() time.Duration {
	last, _ := w.order().LastLostTime(w.sites[0].name)
	return time.Duration(last.Total) * time.Millisecond
}

// freeze stops some machines' counters and wall clocks while time passes.
func (w *world) freeze(d time.Duration, stores ...*store) {
	for _, s := range stores {
		s.setRate(0)
	}
	w.advance(d)
	for _, s := range stores {
		s.setRate(1)
	}
}

// setWall makes a wall clock wrong by d.
func (s *store) setWall(d time.Duration) {
	s.w.locked(func() { s.skew = time.Since(s.w.zero) + s.w.advanced - s.countLocked() + d })
}

// In a cut, most machines are frozen together. Their wall clocks, each wrong in its own way, are later put back to
// what they would have read: at once or slowly, and before or after the stores are restarted or their machines rebooted.
func TestTimeThatMostMachinesLoseTogetherIsStated(t *testing.T) {
	t.Parallel()
	seeds := uint64(60)
	if testing.Short() {
		seeds = 6
	}
	for seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 2))
		size := []int{1, 3, 3, 5}[r.IntN(4)]
		simulate(t, seed, []int{size, 3}, func(w *world) {
			ours, theirs := w.sites[0], w.sites[1]
			wrongBy := map[*store]time.Duration{}
			for _, s := range ours.stores {
				wrongBy[s] = time.Duration(r.Int64N(80)-40) * time.Minute
				w.locked(func() { s.boot = "first" })
				s.setWall(wrongBy[s])
			}
			w.link(ours, theirs, true)
			time.Sleep(20 * time.Second)
			before := w.lostTime()
			w.link(ours, theirs, false)
			ours.stores[0].now()

			lost, frozen := 5*time.Minute+time.Duration(r.Int64N(int64(20*time.Hour))), ours.stores[r.IntN(size/2+1):]
			w.freeze(lost, frozen...)
			theirs.stores[0].now()
			time.Sleep(20 * time.Second)
			frozen[0].now()
			parts, restart := []int{1, 1, 7}[r.IntN(3)], r.IntN(3)
			switch {
			case restart == 1:
				for _, s := range ours.stores {
					s.kill()
					if s.setWall(wrongBy[s]); r.IntN(2) == 0 {
						time.Sleep(time.Second)
					}
				}
				for _, s := range ours.stores {
					s.start()
				}
			case restart == 2 && size > 1:
				for _, s := range frozen {
					s.kill()
					w.locked(func() { s.boot = "second" })
					s.setWall(wrongBy[s])
					s.start()
					time.Sleep(20 * time.Second)
				}
			default:
				for left := parts - 1; left >= 0; left-- {
					for _, s := range frozen {
						s.setWall(wrongBy[s] - lost*time.Duration(left)/time.Duration(parts))
						time.Sleep(time.Duration(r.IntN(4000)) * time.Millisecond)
					}
				}
			}
			time.Sleep(time.Minute)
			frozen[0].now()
			theirs.stores[0].now()

			story := fmt.Sprintf("seed %d: %d of %d lost %v, restart %d, in %d parts", seed, len(frozen), size, lost, restart, parts)
			most := lost + time.Second
			if parts > 1 {
				most = 2 * lost // members that take one part after it has been stated can help to state the next early
			}
			if stated := w.lostTime() - before; stated < lost-slipStep || stated > most {
				t.Fatalf("%s: stated %v", story, stated)
			}
			if len(frozen[0].keeper.LostTimeAlarms()) != 1 {
				t.Errorf("%s: no alarm", story)
			}
			// As checkOrder, but for the gain that is too small to state, and for the time that the network says it lost.
			order, unstated := w.order(), max(lost-(w.lostTime()-before), 0)
			for _, y := range w.seen {
				for _, x := range w.seen {
					floor, related := order.Floor(y.era, y.Earliest, x.era)
					if x.era.Network == y.era.Network {
						floor -= order.LostSince(y.era, y.Earliest)
					}
					truth := y.returned - x.called
					if claimed := time.Duration(floor-x.Latest) * time.Millisecond; related && x.Latest != timeline.MaxMS && claimed > truth+truth.Abs()/5000+unstated {
						t.Fatalf("%s: %+v is called %v later than %+v, and was at most %v", story, y, claimed, x, truth)
					}
				}
			}
			w.seen = nil
		})
	}
}

func TestMachinesThatAreFrozenOneByOneLoseNoTime(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{3}, func(w *world) {
		time.Sleep(10 * time.Second)
		for i, s := range w.sites[0].stores {
			w.freeze(time.Hour, s)
			time.Sleep(time.Duration(i) * 5 * time.Second) // its wall clock is set before or after it has polled
			s.setWall(0)
			time.Sleep(time.Minute)
		}
		if w.lostTime() != 0 {
			t.Errorf("%v is said to be lost", w.lostTime())
		}
	})
}

func TestTheAlarmOfLostTimeEndsAfterADay(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{1}, func(w *world) {
		s := w.sites[0].stores[0]
		time.Sleep(10 * time.Second)
		s.setWall(time.Hour)
		time.Sleep(10 * time.Second)
		raised := len(s.keeper.LostTimeAlarms())
		w.advance(lostTimeAlarmLife)
		if left := len(s.keeper.LostTimeAlarms()); raised != 1 || left != 0 {
			t.Errorf("%d alarms were raised, and %d are left", raised, left)
		}
	})
}
