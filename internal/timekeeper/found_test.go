package timekeeper

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"entente/internal/rpc"
)

// A member keeps a promise for promiseLife. Founders that fail must leave longer
// gaps than that, or they can take the members' promises from each other for ever.
func TestFailedFoundersLeaveEachOtherRoom(t *testing.T) {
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
	simulate(t, 2, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		first := stores[0].now()
		time.Sleep(5 * time.Second)
		image := stores[0].disk.Copy()
		stores[0].kill()
		k := stores[1].keeper
		e, _ := k.currentEra()
		ctx := w.t.Context()
		if err := k.found(ctx, e.Members, k.survey(ctx, e.Members, len(e.Members))); err != nil {
			w.t.Fatal(err)
		}
		time.Sleep(3 * time.Second)
		second := stores[2].now()
		stores[0].disk.Restore(image)
		stores[0].start()
		if got := stores[0].now(); second.Era == first.Era || got.Era != second.Era {
			w.t.Errorf("read era %x after the network went from %x to %x", got.Era, first.Era, second.Era)
		}
	})
}
