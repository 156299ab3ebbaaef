package lease

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

const lease = 1600 * time.Millisecond

// A board's documents are the bits of a word, which is also its digest.
type board struct{ atomic.Uint64 }

const callTake rpc.Method[struct{}, uint64] = "take"

func (*board) Lease() time.Duration { return lease }
func (b *board) Governance() uint64 { return b.Load() }

func (b *board) TakeFrom(ctx context.Context, from rpc.Endpoint) error {
	theirs, err := callTake.Call(ctx, from, struct{}{})
	b.Or(theirs)
	return err
}

// A store is one process.
type store struct {
	*Holder
	documents board
	doubted   bool
	host      *memnet.Host
	kill      func()

	givesNothing atomic.Bool // calls for its documents fail
}

type network struct {
	*memnet.Net
	placement.Map
	running  map[string]*store
	calls    atomic.Int64
	involved map[string]*atomic.Int64 // the calls that each store has made or served
}

func evenMap(stores int, zone func(int) string) (m placement.Map) {
	for i := range stores {
		m.Stores = append(m.Stores, placement.Node{Name: fmt.Sprint("s", i), Zone: zone(i)})
	}
	for p := range m.Partitions {
		for i := range 3 {
			m.Partitions[p] = append(m.Partitions[p], m.Stores[(p+i)%stores].Name)
		}
	}
	return m
}

func inNetwork(t *testing.T, seed uint64, stores int, story func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{
			Net: memnet.New(seed, func(_, _ string) memnet.Path { return memnet.Path{Delay: time.Millisecond} }),
			Map: evenMap(stores, func(int) string { return "" }), running: map[string]*store{},
		}
		n.involved = map[string]*atomic.Int64{}
		for _, node := range n.Stores {
			n.involved[node.Name] = new(atomic.Int64)
		}
		for _, node := range n.Stores {
			n.start(node.Name, 0, false)
		}
		defer func() {
			for _, s := range n.running {
				s.kill()
			}
			time.Sleep(time.Minute)
			n.Wait()
		}()
		story(t, n)
	})
}

func (n *network) start(name string, documents uint64, doubted bool) {
	ctx, cancel := context.WithCancel(context.Background())
	s := &store{host: n.Start(name, rpc.Peer{Node: name, Role: trust.RoleStore}), doubted: doubted}
	s.kill = func() { s.host.Kill(); s.host.Pause(false); cancel() }
	s.documents.Store(documents)
	table := &peers.Table{Config: peers.Config{
		Self: name, Context: ctx, Layout: func() peers.Layout { return peers.Layout{Now: &n.Map} },
		Endpoint:      func(to string) rpc.Endpoint { return rpc.At(s.host, to, to+":1") },
		WriteInterval: func(*peers.Peer) time.Duration { return 0 },
	}}
	s.Holder = New(Config{
		Peers: table, Board: &s.documents, Doubted: func() bool { return doubted },
		Address: func() string { return name }, Admit: func(context.Context, string) error { return nil },
	})
	mux := http.NewServeMux()
	table.Register(mux)
	s.Register(mux)
	callTake.Handle(mux, func(context.Context, struct{}) (uint64, error) {
		if s.givesNothing.Load() {
			return 0, rpc.ErrUnavailable
		}
		return s.documents.Load(), nil
	})
	s.host.Serve("1", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.calls.Add(1)
		n.involved[name].Add(1)
		n.involved[rpc.Caller(r.Context()).Node].Add(1)
		mux.ServeHTTP(w, r)
	}))
	n.running[name] = s
	go s.Run()
}

// The model of a publisher is as unhelpful as a real one can be. It gives a document
// to a bare quorum, tells no other store, and confirms it exactly one lease later.
func TestNoStoreHasALeaseAndLacksAConfirmedDocument(t *testing.T) {
	publishAmidFaults(t, map[bool]uint64{true: 4, false: 40}[testing.Short()], 4, 8)
}

// From 74 stores, a ticket comes back by way of two others.
func TestNoStoreDeepInTheTreeHasALeaseAndLacksAConfirmedDocument(t *testing.T) {
	if testing.Short() {
		t.Skip("runs hundreds of stores")
	}
	publishAmidFaults(t, 3, 82, 8)
}

func publishAmidFaults(t *testing.T, seeds uint64, fewestStores, sizes int) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			inNetwork(t, seed, fewestStores+r.IntN(sizes), func(t *testing.T, n *network) {
				var checks sync.WaitGroup
				var leases atomic.Int64
				for i := range 12 {
					document, quorum := uint64(1)<<i, n.Poll()
					mend := n.harm(r)
					time.Sleep(time.Duration(r.Int64N(int64(lease))))
					for _, s := range r.Perm(len(n.Stores)) {
						if n.running[n.Stores[s].Name].documents.Or(document); quorum.Count(n.Stores[s].Name) {
							break
						}
					}
					mendToo := n.harm(r)
					time.Sleep(lease + time.Nanosecond)
					for name, s := range n.running {
						checks.Go(func() {
							if s.Current(t.Context()) != nil {
								return
							}
							if leases.Add(1); ^s.documents.Load()&(2*document-1) != 0 {
								t.Errorf("%s has a lease with documents %b, and %d are confirmed", name, s.documents.Load(), i+1)
							}
						})
					}
					time.Sleep(time.Duration(r.Int64N(int64(lease))))
					mend()
					mendToo()
				}
				if checks.Wait(); leases.Load() < int64(3*len(n.Stores)) {
					t.Errorf("only %d leases were granted", leases.Load())
				}
			})
		})
	}
}

// harm inflicts one fault on a few stores, among which is often a relay.
func (n *network) harm(r *rand.Rand) (mend func()) {
	relays := Relays(&n.Map)
	few := append(relays[:r.IntN(len(relays)+1)], n.Stores[r.IntN(len(n.Stores))].Name)
	across := func(set func(a, b string)) {
		for _, node := range n.Stores {
			for _, name := range few {
				if !slices.Contains(few, node.Name) {
					set(name, node.Name)
				}
			}
		}
	}
	switch s := n.running[few[0]]; r.IntN(5) {
	case 0, 1:
		cut := []memnet.Cut{memnet.Silent, memnet.Reset}[r.IntN(2)]
		across(func(a, b string) { n.Cut(a, b, cut) })
		return func() { across(func(a, b string) { n.Cut(a, b, memnet.Whole) }) }
	case 2: // an answer that is long on its way
		delay := time.Duration(r.Int64N(int64(lease / 2)))
		across(func(a, b string) { n.Set(a, b, memnet.Path{Delay: delay}) })
		return func() { across(func(a, b string) { n.Set(a, b, memnet.Path{Delay: time.Millisecond}) }) }
	case 3:
		s.host.Pause(true)
		return func() { s.host.Pause(false) }
	default:
		// Only the last store, which is the first relay, ever comes back with an old disk.
		if s.kill(); few[0] == n.Stores[len(n.Stores)-1].Name && r.IntN(3) == 0 {
			n.start(few[0], s.documents.Load()&r.Uint64(), true)
		} else {
			n.start(few[0], s.documents.Load(), s.doubted)
		}
		return func() {}
	}
}

func TestOnlyAMinorityGoesWithoutLeases(t *testing.T) {
	t.Parallel()
	for _, stop := range []func(*store){func(s *store) { s.kill() }, func(s *store) { s.host.Pause(true) }} {
		inNetwork(t, 1, 9, func(t *testing.T, n *network) {
			for left := 8; left >= 4; left-- { // the relays go first
				stop(n.running[n.Stores[left].Name])
				time.Sleep(2 * lease)
				for _, node := range n.Stores[:left] {
					if err := n.running[node.Name].Current(t.Context()); (err == nil) != (left > 4) {
						t.Errorf("with %d of 9 stores, %s got %v", left, node.Name, err)
					}
				}
			}
		})
	}
}

func TestAStorePollsOnceItsRelaysHaveLongHadNoQuorum(t *testing.T) {
	t.Parallel()
	inNetwork(t, 1, 48, func(t *testing.T, n *network) {
		for _, relay := range Relays(&n.Map) {
			for _, node := range n.Stores[1:] {
				n.Cut(relay, node.Name, memnet.Reset)
			}
		}
		if n.running["s0"].Current(t.Context()) == nil {
			t.Error("it polled at the first refusal")
		}
		time.Sleep(lease)
		if err := n.running["s0"].Current(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

func TestLeasesCostAStoreNoMoreInALargeNetwork(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{12, 256} {
		inNetwork(t, 1, stores, func(t *testing.T, n *network) {
			const leases = 3
			time.Sleep(2 * lease)
			before := n.calls.Load()
			for range 10 * leases {
				time.Sleep(lease / 10)
				for name, s := range n.running {
					if start := time.Now(); s.Current(t.Context()) != nil || time.Since(start) > 0 {
						t.Fatalf("%s of %d had to wait for a lease", name, stores)
					}
				}
			}
			if each := float64(n.calls.Load()-before) / float64(leases*stores); each > 2*pollEvery+1 {
				t.Errorf("among %d stores, a lease took %.1f calls for each", stores, each)
			}
		})
	}
}

func TestHurriedRelaysMakeNoMoreCallsInALargeNetwork(t *testing.T) {
	t.Parallel()
	inNetwork(t, 1, 96, func(t *testing.T, n *network) {
		time.Sleep(2 * lease)
		before, start := n.calls.Load(), time.Now()
		for time.Since(start) < 2*lease {
			n.running["s0"].Refresh(time.Now())
			time.Sleep(10 * time.Millisecond)
		}
		if each := float64(n.calls.Load()-before) / time.Since(start).Seconds() / 3; each > 400 {
			t.Errorf("%.0f calls a second for each relay", each)
		}
	})
}

func TestRelaysAreInDifferentZonesAndHoldPartitions(t *testing.T) {
	for zones, want := range map[int][]string{1: {"s11", "s10", "s9"}, 2: {"s11", "s5", "s10"}, 3: {"s11", "s7", "s3"}} {
		m := evenMap(12, func(i int) string { return fmt.Sprint(i * zones / 12) })
		m.Stores = append(m.Stores, placement.Node{Name: "replaced"})
		if got := Relays(&m); !slices.Equal(got, want) {
			t.Errorf("in %d zones they are %v, not %v", zones, got, want)
		}
	}
}
