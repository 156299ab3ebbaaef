package timekeeper

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

var seeds = flag.Uint64("seeds", 6, "how many seeds TestRandomFaults runs")

func (w *world) wantLabelled(o observed) {
	w.t.Helper()
	label := func(ms int64) time.Duration { return o.Era.Label(time.Duration(ms) * time.Millisecond).Sub(w.zero) }
	if label(o.Earliest) > o.returned || label(o.Latest) < o.called {
		w.t.Errorf("labels %v to %v miss the true %v to %v", label(o.Earliest), label(o.Latest), o.called, o.returned)
	}
}

func TestStartsAtOnceWithTrueLabels(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2, 3, 4, 5, 8} {
		simulate(t, 1, []int{size}, func(w *world) {
			for _, s := range w.sites[0].stores {
				o := s.now()
				if w.wantLabelled(o); o.returned > 250*time.Millisecond || o.width() > 50*time.Millisecond {
					w.t.Errorf("%d stores: the first reading came at %v, %v wide", size, o.returned, o.width())
				}
			}
			w.sites[0].wantEras(1)
			w.sites[0].wantStatements(0)
		})
	}
}

// minorityFaults each harm one store, and return what mends it.
var minorityFaults = map[string]func(*store) func(){
	"kill": func(s *store) func() { s.kill(); return s.start },
	"pause": func(s *store) func() {
		s.host.Pause(true)
		return func() { s.host.Pause(false) }
	},
	"freeze": func(s *store) func() {
		rate := s.rate
		s.host.Pause(true)
		s.setRate(0)
		return func() { s.setRate(rate); s.host.Pause(false) }
	},
	"stopped clock": runAt(0),
	"slow clock":    runAt(0.98),
	"fast clock":    runAt(1.02),
	"racing clock":  runAt(50),
	"cut": func(s *store) func() {
		s.cut(memnet.Silent, true)
		return func() { s.cut(memnet.Whole, true) }
	},
	"one-way cut": func(s *store) func() {
		s.cut(memnet.Silent, false)
		return func() { s.cut(memnet.Whole, true) }
	},
	"wiped disk": func(s *store) func() { s.kill(); s.disk.Restore(nil); return s.start },
	"damaged disk": func(s *store) func() {
		s.kill()
		s.disk.FlipBit()
		return s.start
	},
	"full disk": func(s *store) func() {
		s.disk.SetRoom(0)
		return func() { s.disk.SetRoom(-1) }
	},
}

func runAt(rate float64) func(*store) func() {
	return func(s *store) func() {
		was := s.rate
		s.setRate(rate)
		return func() { s.setRate(was) }
	}
}

func TestOneFaultyStoreCostsNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range minorityFaults {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, []int{3}, func(w *world) {
				site := w.sites[0]
				site.stores[0].now()
				time.Sleep(time.Second)
				for i, victim := range site.stores {
					stop := load(47*time.Millisecond, slices.Delete(slices.Clone(site.stores), i, i+1)...)
					mend := fault(victim)
					time.Sleep(8 * time.Second)
					mend()
					w.wantLabelled(victim.now())
					time.Sleep(3 * time.Second)
					w.wantSmooth(stop, 10*time.Millisecond)
				}
				site.wantEras(1)
				site.wantStatements(0)
			})
		})
	}
}

func TestAdvanceChangesNoEra(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 8} {
		simulate(t, 3, []int{size}, func(w *world) {
			site, rng := w.sites[0], rand.New(rand.NewPCG(3, 0))
			site.stores[0].now()
			stop := load(3*time.Millisecond, site.stores[0], site.stores[size-1])
			for i := range 430 {
				time.Sleep(time.Duration(rng.Int64N(int64(30 * time.Millisecond))))
				if w.advance(5 * time.Minute); i%100 == 0 {
					w.advance(30 * 24 * time.Hour)
				}
			}
			all, failed := stop()
			wide := 0
			for _, o := range all {
				if w.wantLabelled(o); o.width() > time.Second {
					wide++
				}
			}
			if failed > 0 || wide*100 > len(all) {
				w.t.Errorf("%d stores: of %d reads, %d failed and %d are wide", size, len(all), failed, wide)
			}
			stop = load(10*time.Millisecond, site.stores...)
			time.Sleep(time.Second)
			w.wantSmooth(stop, 20*time.Millisecond)
			site.wantEras(1)
			site.wantStatements(0)
		})
	}
}

func TestMinorityTellsNoTime(t *testing.T) {
	t.Parallel()
	simulate(t, 4, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		stores[0].now()
		time.Sleep(time.Second)
		stores[0].cut(memnet.Silent, true)
		if _, err := stores[0].keeper.Now(w.t.Context()); !errors.Is(err, rpc.ErrUnavailable) {
			w.t.Errorf("got %v from a store that is cut off", err)
		}
		time.Sleep(time.Minute)
		stores[0].wantAlarm("cannot tell the time")
		stores[0].cut(memnet.Whole, true)
		time.Sleep(3 * time.Second)
		stores[0].now()
		stores[0].wantAlarm("")
		w.sites[0].wantEras(1)
	})
}

func TestPowerCutLeavesOnlyLater(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		simulate(t, 5, []int{size}, func(w *world) {
			s := w.sites[0].stores[0]
			old := s.now()
			token := s.keeper.Token()
			w.advance(time.Hour)
			time.Sleep(5 * time.Second)
			w.each((*store).kill)
			w.advance(time.Hour)
			w.each(func(s *store) { s.skew = -40 * 24 * time.Hour })
			w.each((*store).start)
			o := s.now()
			time.Sleep(time.Second)
			floor, ok := w.order().Floor(o.era, o.Earliest, old.era)
			if o.took > 250*time.Millisecond || o.Era <= old.Era || !ok || floor-old.Latest < (time.Hour-4*margin).Milliseconds() {
				w.t.Errorf("%+v is %d ms later than %+v (%t), want an hour less four readings' margins", o, floor-old.Latest, old, ok)
			}
			if _, err := s.keeper.ReadToken(token, o.Era); !errors.Is(err, ErrBadToken) {
				w.t.Errorf("got %v for a token from before the cut", err)
			}
			w.sites[0].wantStatements(1)
		})
	}
}

func TestRestartWithOneStoreDead(t *testing.T) {
	t.Parallel()
	simulate(t, 6, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		stores[1].now()
		stores[0].kill()
		stores[1].kill()
		stores[1].start()
		if o := stores[2].now(); o.took > 500*time.Millisecond {
			w.t.Errorf("the next reading took %v", o.took)
		}
		stores[0].start()
		stores[0].now()
		w.sites[0].wantEras(2)
	})
}

// With one member dead, the other two cannot tell which of them drifts.
func TestTwoThatDisagreeStartAnEraAndKeepTokens(t *testing.T) {
	t.Parallel()
	simulate(t, 7, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		old := stores[1].now()
		token := stores[1].keeper.Token()
		time.Sleep(time.Second)
		stores[0].kill()
		stores[1].setRate(1.0001)
		w.advance(10 * time.Hour)
		stop := load(50*time.Millisecond, stores[1:]...)
		time.Sleep(5 * time.Second)
		if _, failed := stop(); failed > 0 {
			w.t.Errorf("%d reads failed", failed)
		}
		o := stores[2].now()
		r, err := stores[2].keeper.ReadToken(token, o.Era)
		if err != nil {
			w.t.Fatal(err)
		}
		loss := time.Duration(o.Earliest-r.Earliest)*time.Millisecond - (o.called - old.called)
		if o.width() > tight || loss < 0 || loss > 30*time.Second {
			w.t.Errorf("the reading is %v wide, and the token lost %v", o.width(), loss)
		}
		w.sites[0].wantEras(2)
		w.sites[0].wantStatements(1)
	})
}

// A faulty clock that lies between two healthy ones is the median, until they close in.
func TestFaultyMedianDoesNotSetThePace(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{1.5, 50} {
		simulate(t, 13, []int{3}, func(w *world) {
			stores := w.sites[0].stores
			stores[0].now()
			time.Sleep(time.Second)
			stores[0].setRate(1 - 199e-6)
			stores[2].setRate(1 + 199e-6)
			w.advance(10 * time.Hour)
			stores[1].setRate(rate)
			stop := load(7*time.Millisecond, stores[0])
			time.Sleep(3 * time.Second)
			stop()
			w.sites[0].wantEras(1)
		})
	}
}

func TestOneWrongWallClockDoesNotMislabel(t *testing.T) {
	t.Parallel()
	simulate(t, 8, []int{3}, func(w *world) {
		w.each((*store).kill)
		w.sites[0].stores[0].skew = -57 * 365 * 24 * time.Hour
		w.each((*store).start)
		w.wantLabelled(w.sites[0].stores[0].now())
	})
}

func TestCommitteeFollowsTheMap(t *testing.T) {
	t.Parallel()
	simulate(t, 9, []int{1}, func(w *world) {
		site := w.sites[0]
		old := site.stores[0].now()
		if err := site.network.Change(admin.Change{Add: []admin.Spec{site.addStore(9, 1), site.addStore(9, 2)}}); err != nil {
			w.t.Fatal(err)
		}
		begun := metadata.NewBegun(site.network.Nodes[site.stores[0].node].Identity, site.network.State.LatestMap().ID)
		if err := site.Publish(w.t.Context(), append(site.network.State.Documents(), begun)...); err != nil {
			w.t.Fatal(err)
		}
		site.stores[1].start()
		site.stores[2].start()
		time.Sleep(3 * time.Second)
		site.stores[0].kill()
		o := site.stores[1].now()
		if _, ok := w.order().Floor(old.era, old.Earliest, o.era); !ok {
			w.t.Error("the first era is not related to the second")
		}
	})
}

func TestHundredStores(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	t.Parallel()
	simulate(t, 10, []int{100}, func(w *world) {
		site := w.sites[0]
		time.Sleep(3 * time.Second)
		busiest := func() (most int64) {
			for _, to := range site.stores {
				var sum int64
				for _, from := range site.stores {
					sum += w.net.Bytes(from.node, to.node)
				}
				most = max(most, sum)
			}
			return most
		}
		total := func() (sum int64) {
			w.each(func(a *store) { w.each(func(b *store) { sum += w.net.Bytes(a.node, b.node) }) })
			return sum
		}
		wasBusiest, wasTotal := busiest(), total()
		stop := load(50*time.Millisecond, site.stores...)
		time.Sleep(3 * time.Second)
		w.wantSmooth(stop, 10*time.Millisecond)
		if most, mean := busiest()-wasBusiest, (total()-wasTotal)/100; most > 5*mean {
			w.t.Errorf("the busiest store took %d bytes, and the mean is %d", most, mean)
		}

		// The whole committee dies. The other stores carry its time to the next era.
		first, _ := site.stores[0].keeper.currentEra()
		others := slices.DeleteFunc(slices.Clone(site.stores), func(s *store) bool { return slices.Contains(first.Members, s.node) })
		old := others[45].now()
		stop = load(200*time.Millisecond, others...)
		for _, s := range site.stores {
			if !slices.Contains(others, s) {
				s.kill()
			}
		}
		time.Sleep(15 * time.Second)
		stop() // a store that lost its witnesses too fails until the next era
		o := others[45].now()
		if floor, ok := w.order().Floor(old.era, old.Earliest, o.era); !ok || o.Earliest-floor > 16_000 {
			w.t.Errorf("the old era's reading is %d in the new one, %t, which reads %d", floor, ok, o.Earliest)
		}
		site.wantEras(2)
	})
}

// Two machines on one host are frozen and thawed together, and agree with each other.
func TestTwoStoresFrozenTogetherConfirmNoStaleTime(t *testing.T) {
	t.Parallel()
	simulate(t, 14, []int{8}, func(w *world) {
		stores := w.sites[0].stores
		for i, a := range stores {
			for _, b := range stores[:i] {
				time.Sleep(2 * trackerPeriod)
				mendA, mendB := minorityFaults["freeze"](a), minorityFaults["freeze"](b)
				w.advance(time.Minute)
				mendA()
				mendB()
				var readers sync.WaitGroup
				for _, s := range stores {
					readers.Go(func() { w.wantLabelled(s.now()) })
				}
				readers.Wait()
			}
		}
	})
}

func TestHalvesOfALargeNetworkRejoin(t *testing.T) {
	t.Parallel()
	simulate(t, 11, []int{12}, func(w *world) {
		stores := w.sites[0].stores
		divide := func(cut memnet.Cut) {
			for _, a := range stores[:6] {
				for _, b := range stores[6:] {
					w.net.Cut(a.node, b.node, cut)
					w.net.Cut(b.node, a.node, cut)
				}
			}
		}
		time.Sleep(time.Second)
		divide(memnet.Silent)
		time.Sleep(2 * time.Minute)
		// The half that is no quorum cannot tell that it was not frozen, so it keeps an era and gives no stamp.
		if _, stamps := stores[11].try(); stamps {
			w.t.Error("the half without the first store tells the time")
		}
		floor, _ := stores[11].keeper.Floor()
		a, b := stores[0].now(), observed{Reading: floor, era: stores[11].keeper.key(floor.Era)}
		// The first committee is whichever stores were up first, so either half may have kept the era.
		if a.Era > b.Era {
			a, b = b, a
		}
		divide(memnet.Whole)
		time.Sleep(30 * time.Second)
		for _, s := range stores {
			if o := s.now(); a.Era == b.Era || o.Era != b.Era {
				w.t.Fatalf("%s is in era %d; the halves were in %d and %d", s.node, o.Era, a.Era, b.Era)
			}
		}
		if _, ok := w.order().Floor(a.era, a.Earliest, b.era); !ok {
			w.t.Error("the halves' eras are not related")
		}
	})
}

func TestNewerFileIsRefused(t *testing.T) {
	t.Parallel()
	simulate(t, 12, []int{1}, func(w *world) {
		s := w.sites[0].stores[0]
		c := s.keeper.c
		s.kill()
		c.Disk = s.disk.Mount()
		if err := host.WriteFile(c.Disk, FileName, withChecksum(wire.MustMarshal(memory{Format: 2}))); err != nil {
			w.t.Fatal(err)
		}
		if _, err := New(c); err == nil || err.Error() != "read time file: it has format 2, and this program reads 1" {
			w.t.Errorf("got %v", err)
		}
	})
}

// TestRandomFaults keeps one fault at a time on each of two networks, on top of
// drift at the bound, wrong wall clocks, advances, power cuts and a flapping link.
func TestRandomFaults(t *testing.T) { randomFaults(t, "") }

func TestRandomFaultsOnMachinesThatStayUp(t *testing.T) { randomFaults(t, "first") }

func randomFaults(t *testing.T, boot string) {
	t.Parallel()
	var faults []string
	for name := range minorityFaults {
		faults = append(faults, name)
	}
	slices.Sort(faults)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
			simulate(t, seed, []int{3, []int{3, 5, 7}[seed%3]}, func(w *world) {
				w.each(func(s *store) {
					s.setRate(1 + float64(rng.IntN(3)-1)*199e-6)
					w.locked(func() { s.boot, s.skew = boot, upTo(80*time.Minute)-40*time.Minute })
				})
				stop := load(173*time.Millisecond, slices.Concat(w.sites[0].stores, w.sites[1].stores)...)
				for range 10 {
					w.link(w.sites[0], w.sites[1], rng.IntN(2) == 0)
					var mends []func()
					for _, site := range w.sites {
						if rng.IntN(10) == 0 {
							for _, s := range site.stores {
								s.kill()
								mends = append(mends, s.start)
							}
						} else {
							mends = append(mends, minorityFaults[faults[rng.IntN(len(faults))]](site.stores[rng.IntN(len(site.stores))]))
						}
					}
					for range rng.IntN(4) {
						time.Sleep(upTo(2 * time.Second))
						w.advance(upTo([]time.Duration{1, time.Minute, 30 * 24 * time.Hour}[rng.IntN(3)]))
					}
					for _, mend := range mends {
						mend()
					}
					time.Sleep(trackerPeriod + upTo(time.Second))
				}
				stop()
				w.link(w.sites[0], w.sites[1], true)
				time.Sleep(70 * time.Second)
				last := map[string]observed{}
				w.each(func(s *store) {
					o := s.now()
					if first, ok := last[s.name]; ok && first.Era != o.Era || o.width() > tight+2*margin {
						w.t.Errorf("after the faults, %s reads %+v and another store %+v", s.node, o, first)
					}
					last[s.name] = o
				})
				a, b := last["norvale"], last["tessaly"]
				if floor, ok := w.order().Floor(b.era, b.Earliest, a.era); !ok || a.Latest-floor > 31_000 {
					w.t.Errorf("after the faults, the cone is %d ms wide (%t)", a.Latest-floor, ok)
				}
			})
		})
	}
}
