package timekeeper

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

// A member keeps a promise for promiseLife. Founders that fail must leave longer
// gaps than that, or they can take the members' promises from each other for ever.
func TestFailedFoundersLeaveEachOtherRoom(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{3}, func(w *world) {
		const watched = 20 * time.Second
		var attempts [3]atomic.Int64
		for _, s := range w.sites[0].stores {
			home, refusing := http.NewServeMux(), http.NewServeMux()
			s.keeper.Register(home, http.NewServeMux())
			refusing.Handle("/", home)
			joinCall.Handle(refusing, func(ctx context.Context, _ joinRequest) (struct{}, error) {
				for i, founder := range w.sites[0].stores {
					if founder.node == rpc.Caller(ctx).Node {
						attempts[i].Add(1)
					}
				}
				return struct{}{}, rpc.ErrOutdated
			})
			s.host.Serve("1", refusing)
		}
		// Callers that are waiting for the time keep every founder awake.
		for start := time.Now(); time.Since(start) < watched; time.Sleep(20 * time.Millisecond) {
			w.each(func(s *store) { s.keeper.wantTend.send() })
		}
		eager := 0
		for i := range attempts {
			// Each attempt asks both of the other stores.
			n := attempts[i].Load() / 2
			if n == 0 {
				w.t.Errorf("store %d never tried", i)
			} else if watched/time.Duration(n) < promiseLife {
				eager++
			}
		}
		if eager > 1 {
			w.t.Errorf("%d founders each try more often than a promise lasts", eager)
		}
	})
}

func TestAStoreOnAnOlderDiskDoesNotReadTheEraThatWasLeft(t *testing.T) {
	t.Parallel()
	simulate(t, 2, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		first := stores[0].now()
		time.Sleep(5 * time.Second)
		image := stores[0].disk.Copy()
		stores[0].kill()
		stores[1].foundEra()
		time.Sleep(3 * time.Second)
		second := stores[2].now()
		stores[0].disk.Restore(image)
		stores[0].start()
		if got := stores[0].now(); second.Era == first.Era || got.Era != second.Era {
			w.t.Errorf("read era %x after the network went from %x to %x", got.Era, first.Era, second.Era)
		}
	})
}

// However long the store needs to enter the later era, it gets no time from the earlier one.
func TestASlowStoreOnAnOlderDiskTellsNoTimeOfTheEraThatWasLeft(t *testing.T) {
	t.Parallel()
	simulate(t, 2, []int{3}, func(w *world) {
		stores, ctx := w.sites[0].stores, w.t.Context()
		first := stores[0].now()
		time.Sleep(5 * time.Second)
		c := stores[0].keeper.c
		stores[0].kill()
		stores[1].foundEra()
		time.Sleep(3 * time.Second)

		// Only the loop that confirms runs, as if upkeep were starved.
		link := w.net.Start(stores[0].node, rpc.Peer{Network: c.Identity.Network, Node: c.Identity.Node, Role: trust.RoleStore})
		defer link.Kill()
		c.Disk, c.Transport = stores[0].disk.Mount(), link
		slow := must(New(c))
		if got := slow.Stats().Era; got != first.Era {
			w.t.Fatalf("the disk names era %x, not %x", got, first.Era)
		}
		go slow.confirmBatches(ctx)
		if r, err := slow.Now(ctx); err == nil {
			w.t.Errorf("read %+v in the era that was left", r)
		}
		if slow.Token() != "" {
			w.t.Error("issued a token of the era that was left")
		}
	})
}

// Each of two stores that cannot reach each other wants the third in an era that it can read.
func TestStoresThatShareOnlyAThirdDoNotChurnEras(t *testing.T) {
	t.Parallel()
	simulate(t, 2, []int{3}, func(w *world) {
		splitByAThird(w)
		stop := load(200*time.Millisecond, w.sites[0].stores[1])
		time.Sleep(10 * time.Minute)
		if _, failed := stop(); failed > 0 || len(w.sites[0].eras()) > 40 {
			w.t.Errorf("%d reads failed, in %d eras", failed, len(w.sites[0].eras()))
		}
	})
}

// A faulty clock can pull an era as far as the healthy ones are apart.
func TestAWallClockThatIsOnlyCloseStartsNoClockAhead(t *testing.T) {
	t.Parallel()
	simulate(t, 2, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		stores[0].now()
		time.Sleep(5 * time.Second)
		for i, s := range stores {
			ahead := stores[0].Wall().Sub(s.Wall()) + time.Duration(i)*sameWall/3
			w.locked(func() { s.skew += ahead })
		}
		stores[0].foundEra()
		e, _ := stores[0].keeper.currentEra()
		var clocks []time.Duration
		for _, s := range stores {
			clocks = append(clocks, must(s.keeper.serveRead(w.t.Context(), readRequest{Era: e.ID})).Time.Lo)
		}
		if slices.Max(clocks)-slices.Min(clocks) > margin {
			w.t.Errorf("the era began with clocks at %v", clocks)
		}
	})
}

// Slow answers hide how far apart the others are, and the middle of them may be past the broken clock.
func TestARestartedMemberTakesNoClockFromASlowRound(t *testing.T) {
	t.Parallel()
	simulate(t, 2, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		stores[0].now()
		time.Sleep(5 * time.Second)
		stores[0].now()
		stores[2].kill()
		stores[1].setRate(1.02)
		time.Sleep(4 * time.Second)
		stores[1].setRate(1)
		stores[2].setDelay(45 * time.Millisecond)
		stores[2].start()
		time.Sleep(3 * time.Second)
		stores[2].setDelay(time.Millisecond)
		time.Sleep(10 * time.Second)
		w.each(func(s *store) { s.now() }) // simulate checks them against true time
	})
}

func TestARestartedMemberThatIsFarFromTheRestGetsAClockInTheEnd(t *testing.T) {
	t.Parallel()
	simulate(t, 2, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		stores[0].now()
		stores[2].setDelay(35 * time.Millisecond)
		stores[2].kill()
		stores[2].start()
		time.Sleep(time.Minute)
		before := stores[2].now()
		stores[0].kill()
		time.Sleep(time.Minute)
		if after := stores[2].now(); after.Era != before.Era {
			w.t.Error("the era did not outlive one more member")
		}
		w.sites[0].wantEras(2)
	})
}

func TestStoresThatShareOnlyAThirdSettleOnOneEra(t *testing.T) {
	t.Parallel()
	simulate(t, 2, []int{3}, func(w *world) {
		splitByAThird(w)
		stop := load(200*time.Millisecond, w.sites[0].stores[1])
		time.Sleep(5 * time.Minute)
		before := len(w.sites[0].eras())
		time.Sleep(5 * time.Minute)
		stop()
		if more := len(w.sites[0].eras()) - before; more > 0 || before > 10 {
			w.t.Errorf("after %d eras in five minutes, the next five bring %d", before, more)
		}
		w.each(func(s *store) { s.now() })
	})
}

func (s *store) setDelay(d time.Duration) {
	for _, other := range s.stores {
		s.w.net.Set(s.node, other.node, memnet.Path{Delay: d})
		s.w.net.Set(other.node, s.node, memnet.Path{Delay: d})
	}
}

func (s *store) foundEra() {
	e, _ := s.keeper.currentEra()
	ctx := s.w.t.Context()
	if err := s.keeper.found(ctx, e.Members, s.keeper.survey(ctx, e.Members, len(e.Members)), false); err != nil {
		s.w.t.Fatal(err)
	}
}

// splitByAThird leaves the first and the last of three stores sharing only the second, and restarts the last.
func splitByAThird(w *world) {
	stores := w.sites[0].stores
	stores[0].now()
	w.net.Cut(stores[0].node, stores[2].node, memnet.Silent)
	w.net.Cut(stores[2].node, stores[0].node, memnet.Silent)
	stores[2].kill()
	stores[2].start()
}
