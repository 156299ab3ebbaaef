package store_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/memnet"
)

const callFollow rpc.Stream[[]catalog.Request] = "store/inventories"

// handleInventories has a relay give the same answers whether it is asked for inventories, or pushes them.
func handleInventories(calls *http.ServeMux, answer func(context.Context, catalog.Request) (*inventory.Update, error)) {
	catalog.Call.Handle(calls, answer)
	callFollow.Handle(calls, func(ctx context.Context, reqs []catalog.Request, to io.Writer) error {
		for first := true; first || host.Sleep(ctx, 2*time.Second); first = false {
			for i, req := range reqs {
				update, err := answer(ctx, req)
				if err == nil && update != nil {
					err = rpc.Send(to, []any{0, []any{[]any{i, update, nil}}})
				}
				if err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	})
}

func TestAHubPushesItsSpokesInventories(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, asked := w.found("hub", 1), new(atomic.Int64)
		hub.wrap = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if r.URL.Path == rpc.Version+string(catalog.Call) || r.URL.Path == rpc.Version+string(callFollow) {
					asked.Add(1)
				}
				honest.ServeHTTP(out, r)
			})
		}
		for i := range 5 {
			w.link(w.found(fmt.Sprint("county", i), 1), hub)
		}
		w.boot()
		first, last := w.networks[1], w.networks[5]
		time.Sleep(time.Minute)
		before, bits := asked.Load(), w.idleBits([]*network{first, hub})
		if w.Logf("%d bit/s on an idle spoke's link", bits); bits >= 10_000 || asked.Load() != before {
			w.Errorf("the idle spokes asked for inventories %d times", asked.Load()-before)
		}

		// One that returns is heard of at once, and one that restarts its call misses nothing.
		for _, n := range []*network{first, last} {
			w.cut(n, hub, memnet.Reset)
			first.populate(10)
			time.Sleep(30 * time.Second)
			saved := first.now()
			w.cut(n, hub, memnet.Whole)
			w.await(15*time.Second, last.imported(first, saved))
		}
		w.must(last.holds(counts{first.name: 20})())
	})
}

// Each county's partitions are too light for a summary by themselves.
func TestManySmallBacklogsBehindAHubAreSummarised(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, reader := w.found("hub", 1), w.found("reader", 1)
		w.link(reader, hub)
		for i := range 6 {
			w.link(w.found(fmt.Sprint("county", i), 1), hub)
		}
		w.boot()
		time.Sleep(30 * time.Second)
		w.cut(reader, hub, memnet.Reset)
		counties, saved := w.networks[2:], map[*network]time.Time{}
		for _, n := range counties {
			n.notes(8*160, 128, 8, "road/"+n.name+"-%d")
			saved[n] = n.now()
		}
		time.Sleep(20 * time.Second)
		slow := memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		w.net.Set(hub.gateway.name, reader.gateway.name, slow)
		w.net.Set(reader.gateway.name, hub.gateway.name, slow)
		w.cut(reader, hub, memnet.Whole)
		start := time.Now()
		for _, n := range counties {
			w.await(time.Minute-time.Since(start), func() error {
				if at := reader.status().Imports[n.name].PictureAsOf; at == nil || at.Before(saved[n]) {
					return fmt.Errorf("the picture of %s is as of %v", n.name, at)
				}
				return nil
			})
		}
		if held := reader.stores[0].Store.Stats().Imported; held > int64(len(counties))*8*160/2 {
			w.Errorf("%d reports crossed first", held)
		}
	})
}
