package peers

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/memnet"
)

// A network is the table of store 0, and other stores that only answer pings.
type network struct {
	*Table
	hosts []*memnet.Host
	pings atomic.Int64
}

func inNetwork(t *testing.T, stores int, delay time.Duration, story func(*network)) {
	synctest.Test(t, func(t *testing.T) {
		net := memnet.New(1, func(_, _ string) memnet.Path { return memnet.Path{Delay: delay} })
		n, m, mux := new(network), new(placement.Map), http.NewServeMux()
		for i := range stores {
			h := net.Start(fmt.Sprint(i), rpc.Peer{})
			h.Serve("1", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.pings.Add(1); mux.ServeHTTP(w, r) }))
			n.hosts, m.Stores = append(n.hosts, h), append(m.Stores, placement.Node{Name: fmt.Sprint(i)})
		}
		n.Table = &Table{Config: Config{
			Self: "0", Context: t.Context(), Layout: func() Layout { return Layout{Now: m} },
			Endpoint:      func(to string) rpc.Endpoint { return rpc.At(n.hosts[0], to, to+":1") },
			WriteInterval: func(*Peer) time.Duration { return 2 * time.Second },
		}}
		n.Register(mux)
		story(n)
		for _, h := range n.hosts {
			h.Kill()
			h.Pause(false)
		}
		time.Sleep(time.Minute)
	})
}

// await waits for a store to do some work, and returns how long it did wait.
func (n *network) await(store int, work time.Duration, giveUp GiveUp) time.Duration {
	start := time.Now()
	_, _ = Attend(n.Context, n.Get(fmt.Sprint(store)), giveUp, func(ctx context.Context) (bool, error) { return host.Sleep(ctx, work), nil })
	return time.Since(start)
}

func TestASilentPeerIsNoticedAsSoonAmongManyAsAmongThree(t *testing.T) {
	for name, giveUp := range map[string]GiveUp{"suspect": (*Peer).Suspect, "stalled": (*Peer).Stalled, "dead": (*Peer).Dead} {
		took := map[int]time.Duration{}
		for _, stores := range []int{3, 256} {
			inNetwork(t, stores, time.Millisecond/10, func(n *network) {
				for i := 1; i < stores; i++ { // an upload is under way
					p := n.Get(fmt.Sprint(i))
					defer p.Unwatch(p.WatchBulk((*Peer).Dead, func(error) {}))
				}
				n.hosts[1].Pause(true)
				took[stores] = n.await(1, time.Minute, giveUp)
			})
		}
		if took[256] > took[3]*21/20 || took[3] > 2*time.Second {
			t.Errorf("it was %s after %v", name, took)
		}
	}
}

func TestAStoreThatWaitsForEveryPeerPingsSeldom(t *testing.T) {
	inNetwork(t, 256, time.Millisecond, func(n *network) {
		const work = 3 * time.Second
		var all sync.WaitGroup
		for i := 1; i < 256; i++ {
			all.Go(func() {
				if took := n.await(i, work, (*Peer).Suspect); took < work {
					t.Errorf("store %d, which answers pings, was given up after %v", i, took)
				}
			})
		}
		if all.Wait(); n.pings.Load() > 4*255 {
			t.Errorf("%d pings", n.pings.Load())
		}
	})
}

func TestSlowPingsToOnePeerMakeAStorePatientWithTheRest(t *testing.T) {
	inNetwork(t, 256, 50*time.Millisecond, func(n *network) {
		n.await(1, time.Second, (*Peer).Dead)
		for i := 2; i < 20; i++ {
			if took := n.await(i, time.Second, (*Peer).Suspect); took < time.Second {
				t.Errorf("store %d, which is no slower than the others, was given up after %v", i, took)
			}
		}
	})
}
