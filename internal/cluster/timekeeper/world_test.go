package timekeeper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// A world is networks of keepers in a bubble. It knows the true time.
type world struct {
	t     *testing.T
	net   *memnet.Net
	zero  time.Time
	sites []*site

	mu       sync.Mutex
	advanced time.Duration
	links    map[[2]string]bool
	seen     []observed
	relinked host.Signal
}

// A site is one network. Its stores share a board that never fails.
type site struct {
	w       *world
	name    string
	network *admin.Network
	stores  []*store
	state   *metadata.State // under w.mu
	changed host.Signal
}

// A store is a keeper, and a machine with a faulty clock.
type store struct {
	*site
	node   string
	disk   *memdisk.Disk
	host   *memnet.Host
	keeper *Keeper // under w.mu; nil while dead
	stop   func()

	// Under w.mu: the counter read count at true time since, and runs at rate.
	since, count, skew time.Duration
	rate               float64

	boot string // under w.mu; if it is set, the machine stays up while its store restarts
}

// simulate runs a test with one network for each size, all started, none linked.
func simulate(t *testing.T, seed uint64, sizes []int, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, zero: time.Now(), links: map[[2]string]bool{}}
		w.net = memnet.New(seed, func(from, to string) memnet.Path {
			if from[0] != to[0] {
				return memnet.Path{Delay: 25 * time.Millisecond}
			}
			return memnet.Path{Delay: 200 * time.Microsecond, Jitter: time.Millisecond}
		})
		var networks []*admin.Network
		for i, size := range sizes {
			s := &site{w: w, name: []string{"norvale", "tessaly", "pelagia", "aldmoor"}[i]}
			var specs []admin.Spec
			for j := range size {
				specs = append(specs, s.addStore(seed, j))
			}
			s.network = must(admin.New(s.name, 3, specs...))
			w.sites, networks = append(w.sites, s), append(networks, s.network)
		}
		if len(networks) > 1 {
			if err := admin.Agree(nil, networks...); err != nil {
				t.Fatal(err)
			}
		}
		for _, s := range w.sites {
			s.state = s.network.State
		}
		w.each((*store).start)
		defer w.net.Wait()
		defer w.each((*store).kill)
		test(w)
		w.checkOrder()
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *site) addStore(seed uint64, i int) admin.Spec {
	node := fmt.Sprintf("%s-%03d", s.name, i)
	s.stores = append(s.stores, &store{site: s, node: node, rate: 1, disk: memdisk.New(seed, time.Millisecond)})
	return admin.Spec{Name: node, Role: trust.RoleStore, Address: node + ":1", URL: "https://" + node + ":3"}
}

func (w *world) each(do func(*store)) {
	for _, s := range w.sites {
		for _, st := range s.stores {
			do(st)
		}
	}
}

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) truth() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.zero) + w.advanced
}

func (w *world) advance(d time.Duration) { w.locked(func() { w.advanced += d }) }

func (s *store) countLocked() time.Duration {
	return s.count + time.Duration(float64(time.Since(s.w.zero)+s.w.advanced-s.since)*s.rate)
}

func (s *store) Mono() (d time.Duration) {
	s.w.locked(func() { d = s.countLocked() })
	return d
}

func (s *store) Wall() (t time.Time) {
	s.w.locked(func() { t = s.w.zero.Add(s.countLocked() + s.skew) })
	return t
}

func (s *store) Zero() (r uptime.Reading) {
	s.w.locked(func() { r.Boot = s.boot })
	return r
}

func (s *store) setRate(rate float64) {
	s.w.locked(func() { s.count, s.since, s.rate = s.countLocked(), time.Since(s.w.zero)+s.w.advanced, rate })
}

func (s *store) start() {
	s.host = s.w.net.Start(s.node, rpc.Peer{Network: s.name, Node: s.node, Role: trust.RoleStore})
	k := must(New(Config{
		Identity: s.network.Nodes[s.node].Identity, Clock: s, Disk: s.disk.Mount(), Transport: s.host,
		Board: s.site, Routes: routes{s, s.host}, Log: slog.New(slog.DiscardHandler),
	}))
	home, partner := http.NewServeMux(), http.NewServeMux()
	k.Register(home, partner)
	s.host.Serve("1", home)
	s.host.Serve("2", partner)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx) })
	s.stop = func() { cancel(); running.Wait() }
	s.w.locked(func() { s.keeper = k })
}

func (s *store) kill() {
	if s.keeper != nil {
		s.w.locked(func() { s.keeper = nil })
		s.host.Kill()
		s.disk.CutPower()
		s.stop()
	}
}

func (s *store) cut(cut memnet.Cut, both bool) {
	for _, other := range s.stores {
		s.w.net.Cut(s.node, other.node, cut)
		if both {
			s.w.net.Cut(other.node, s.node, cut)
		}
	}
}

func (s *site) State() (state *metadata.State) {
	s.w.locked(func() { state = s.state })
	return state
}

func (s *site) Changed() <-chan struct{} { return s.changed.Wait() }

func (s *site) Publish(_ context.Context, docs ...metadata.Document) (err error) {
	s.w.locked(func() { s.state, err = s.state.Add(docs...) })
	s.changed.Raise()
	s.w.gossip()
	return err
}

func (w *world) gossip() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range w.sites {
		for _, from := range w.sites {
			for _, to := range w.sites {
				if w.links[[2]string{from.name, to.name}] {
					to.state = must(to.state.AddShared(from.state.SharedDocuments()...))
					to.changed.Raise()
				}
			}
		}
	}
}

func (w *world) link(a, b *site, up bool) {
	w.locked(func() { w.links[[2]string{a.name, b.name}], w.links[[2]string{b.name, a.name}] = up, up })
	w.gossip()
	w.relinked.Raise()
}

// routes leads straight to a live store of the partner.
type routes struct {
	*store
	host *memnet.Host
}

func (r routes) Changed() <-chan struct{} { return r.w.relinked.Wait() }

func (r routes) Gateways(partner string) (gateways []string) {
	r.w.locked(func() {
		if r.w.links[[2]string{r.name, partner}] {
			gateways = []string{"gateway"}
		}
	})
	return gateways
}

func (r routes) Endpoint(_, partner, _ string) rpc.Endpoint {
	to := partner + "-000"
	r.w.locked(func() {
		r.w.each(func(s *store) {
			if s.name == partner && s.keeper != nil {
				to = s.node
			}
		})
	})
	return rpc.Endpoint{Transport: overLink{r, partner}, URL: "https://" + to + ":2"}
}

// overLink loses the answer to a call if its link has been cut, as a gateway would.
type overLink struct {
	routes
	partner string
}

func (l overLink) RoundTrip(req *http.Request) (*http.Response, error) {
	response, err := l.host.RoundTrip(req)
	if err == nil && l.Gateways(l.partner) == nil {
		return nil, errors.Join(errors.New("the link is cut"), response.Body.Close())
	}
	return response, err
}

// An observed is a reading, with the true times of its call and its return.
type observed struct {
	timeline.Reading
	era              timeline.EraKey
	called, returned time.Duration
	took             time.Duration // leaving out advances
}

// try reads the floor and the time, and keeps both for checkOrder.
func (s *store) try() (o observed, ok bool) {
	var k *Keeper
	if s.w.locked(func() { k = s.keeper }); k == nil {
		return o, false
	}
	start := time.Now()
	o.called = s.w.truth()
	if floor, ok := k.Floor(); ok {
		s.w.locked(func() {
			s.w.seen = append(s.w.seen, observed{Reading: floor, era: k.key(floor.Era), called: o.called, returned: time.Since(s.w.zero) + s.w.advanced})
		})
	}
	r, err := k.Now(context.Background())
	if err != nil {
		return o, false
	}
	o.Reading, o.era, o.returned, o.took = r, k.key(r.Era), s.w.truth(), time.Since(start)
	s.w.locked(func() { s.w.seen = append(s.w.seen, o) })
	return o, true
}

func (s *store) now() observed {
	s.w.t.Helper()
	o, ok := s.try()
	if !ok {
		s.w.t.Fatalf("%s cannot tell the time: %v", s.node, s.keeper.Stats().Alarms)
	}
	return o
}

func (o observed) width() time.Duration { return time.Duration(o.Latest-o.Earliest) * time.Millisecond }

// order is what the first network's documents give.
func (w *world) order() *timeline.Order {
	return (&Keeper{c: Config{Board: w.sites[0], Log: slog.New(slog.DiscardHandler)}}).Order()
}

// checkOrder fails if any reading is provably later than another by more than it truly was.
func (w *world) checkOrder() {
	order := w.order()
	check := func(y, x observed) {
		if x.Latest == timeline.MaxMS {
			return
		}
		floor, ok := order.Floor(y.era, y.Earliest, x.era)
		truth := y.returned - x.called
		if claimed := time.Duration(floor-x.Latest) * time.Millisecond; ok && claimed > truth+truth.Abs()/(1e6/timeline.DriftPPM) {
			w.t.Fatalf("%+v is called %v later than %+v, and was at most %v", y, claimed, x, truth)
		}
	}
	// Each with its neighbours, and with a spread of all the others.
	stride := 1 + len(w.seen)/200
	for i, y := range w.seen {
		for _, x := range w.seen[max(i-30, 0):min(i+30, len(w.seen))] {
			check(y, x)
		}
		for j := i % stride; j < len(w.seen); j += stride {
			check(y, w.seen[j])
		}
	}
}

// eras returns those in which a network has been read.
func (s *site) eras() (eras []record.Era) {
	s.w.locked(func() {
		for _, o := range s.w.seen {
			if o.era.Network == s.name && !slices.Contains(eras, o.Era) {
				eras = append(eras, o.Era)
			}
		}
	})
	return eras
}

func (s *site) wantEras(n int) {
	s.w.t.Helper()
	if got := len(s.eras()); got != n {
		s.w.t.Errorf("%s was read in %d eras, want %d", s.name, got, n)
	}
}

func (s *site) wantStatements(n int) {
	s.w.t.Helper()
	if got := len(s.State().Statements(statementKind)); got != n {
		s.w.t.Errorf("%s holds %d statements, want %d", s.name, got, n)
	}
}

func (s *store) wantAlarm(text string) {
	s.w.t.Helper()
	if got := strings.Join(s.keeper.Stats().Alarms, "\n"); (text == "") != (got == "") || !strings.Contains(got, text) {
		s.w.t.Errorf("%s has alarms %q, want %q", s.node, got, text)
	}
}

// load reads the time on some stores, each every gap, until the function that it
// returns is called. That gives the readings, and how many reads failed.
func load(gap time.Duration, stores ...*store) func() ([]observed, int) {
	ctx, cancel := context.WithCancel(context.Background())
	var (
		readers sync.WaitGroup
		mu      sync.Mutex
		all     []observed
		failed  int
	)
	for _, s := range stores {
		readers.Go(func() {
			for host.Sleep(ctx, gap) {
				o, ok := s.try()
				mu.Lock()
				if ok {
					all = append(all, o)
				} else {
					failed++
				}
				mu.Unlock()
			}
		})
	}
	return func() ([]observed, int) {
		cancel()
		readers.Wait()
		return all, failed
	}
}

// wantSmooth fails if a load met an error, a wait, or a wide reading.
func (w *world) wantSmooth(stop func() ([]observed, int), wait time.Duration) {
	w.t.Helper()
	all, failed := stop()
	if failed > 0 || len(all) == 0 {
		w.t.Errorf("%d reads failed, and %d did not", failed, len(all))
	}
	for _, o := range all {
		if o.took > wait || o.width() > tight+2*margin {
			w.t.Errorf("a reading took %v and is %v wide", o.took, o.width())
			return
		}
	}
}
