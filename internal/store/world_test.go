package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/federation/envelope"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// A world is networks of real nodes, in memory and in simulated time.
type world struct {
	*testing.T
	net         *memnet.Net
	between     memnet.Path // the gateways
	summaries   summarysync.Limits
	budget      *budget.Budget
	repairAfter time.Duration
	leapt       atomic.Int64 // by every node's clock, in nanoseconds
	networks    []*network
	running     sync.WaitGroup
}

// A leapingClock lets hours pass for the timelines, and none for the timers.
type leapingClock struct {
	host.Clock
	leapt *atomic.Int64
}

func (c leapingClock) Mono() time.Duration { return c.Clock.Mono() + time.Duration(c.leapt.Load()) }
func (c leapingClock) Wall() time.Time     { return c.Clock.Wall().Add(time.Duration(c.leapt.Load())) }

type rootedClock struct {
	host.Clock
	zero uptime.Reading
}

func (c rootedClock) Zero() uptime.Reading { return c.zero }

// leap moves every clock on, and waits for the nodes to agree on the time again.
func (w *world) leap(d time.Duration) {
	w.leapt.Add(int64(d))
	time.Sleep(30 * time.Second)
}

type network struct {
	*world
	name     string
	operator *admin.Network
	stores   []*machine
	gateway  *machine
	clients  *memnet.Host
	wrap     func(http.Handler) http.Handler // around its stores' calls, if set
	seq      uint64
	staysUp  bool // its machines never reboot, so that a stop of their stores can be measured
}

type machine struct {
	*node.Node
	name    string
	disk    *memdisk.Disk
	folder  *memdisk.Disk // if it has one
	targets []gateway.Target
	stop    func()
	leapt   atomic.Int64                              // by its clock alone
	mute    atomic.Bool                               // it can call no store
	gate    atomic.Pointer[func(*http.Request) error] // if set, it stands for the handshake of each call that the machine makes
}

func inWorld(t *testing.T, story func(w *world)) {
	if testing.Short() {
		t.Skip("simulates whole networks")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		near := memnet.Path{Delay: 500 * time.Microsecond}
		w := &world{T: t, between: near}
		w.net = memnet.New(1, func(from, to string) memnet.Path {
			if strings.HasSuffix(from, "-gateway") && strings.HasSuffix(to, "-gateway") {
				return w.between
			}
			return near
		})
		defer func() {
			for _, n := range w.networks {
				n.clients.Kill()
				n.halt()
			}
			w.running.Wait()
			w.net.Wait()
			time.Sleep(time.Minute) // for calls that outlive their callers
		}()
		story(w)
	})
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

// await fails the test unless check comes to pass within a time.
func (w *world) await(limit time.Duration, check func() error) {
	w.Helper()
	for start := time.Now(); check() != nil; time.Sleep(250 * time.Millisecond) {
		if time.Since(start) > limit {
			w.Fatalf("after %s: %v", limit, check())
		}
	}
}

func (w *world) found(name string, stores int) *network {
	return w.foundIn(name, make([]string, stores)...)
}

// foundIn founds a network with a store in each of some zones.
func (w *world) foundIn(name string, zones ...string) *network {
	n := &network{world: w, name: name, gateway: &machine{name: name + "-gateway"}, clients: w.net.Start(name+"-clients", rpc.Peer{})}
	specs := []admin.Spec{{Name: n.gateway.name, Role: trust.RoleGateway, Address: n.gateway.name + ":1"}}
	for i, zone := range zones {
		m := &machine{name: fmt.Sprint(name, "-store-", i), disk: memdisk.New(1, time.Millisecond)}
		w.must(store.Provision(m.disk.Mount()))
		n.stores = append(n.stores, m)
		specs = append(specs, admin.Spec{Name: m.name, Role: trust.RoleStore, Zone: zone, Address: m.name + ":1", URL: "https://" + m.name + ":2"})
	}
	var err error
	n.operator, err = admin.New(name, 3, specs...)
	w.must(err)
	w.networks = append(w.networks, n)
	return n
}

func (w *world) link(a, b *network) {
	a.gateway.targets = append(a.gateway.targets, gateway.Target{Network: b.name, Address: b.gateway.name + ":3"})
}

func (w *world) cut(a, b *network, cut memnet.Cut) {
	w.net.Cut(a.gateway.name, b.gateway.name, cut)
	w.net.Cut(b.gateway.name, a.gateway.name, cut)
}

// boot has every network sign one treaty, and starts them.
func (w *world) boot() {
	var operators []*admin.Network
	for _, n := range w.networks {
		operators = append(operators, n.operator)
	}
	w.must(admin.Agree(nil, operators...))
	for _, n := range w.networks {
		n.start()
	}
}

// pair boots two linked networks.
func (w *world) pair(storesOfFirst int) (a, b *network) {
	a, b = w.found("norvale", storesOfFirst), w.found("tessaly", 3)
	w.link(a, b)
	w.boot()
	return a, b
}

func (n *network) start() {
	for _, m := range append(slices.Clip(n.stores), n.gateway) {
		n.launch(m, n.operator.State.Documents())
	}
	n.await(time.Minute, func() error {
		for _, m := range n.stores {
			if _, timed := m.Keeper.Floor(); !timed || !m.Store.Ready() && (len(n.stores) > 1 || n.alarmed("knows of no other store")() != nil) {
				return fmt.Errorf("%s is not ready", m.name)
			}
		}
		return nil
	})
}

func (n *network) launch(m *machine, documents []trust.Document) {
	identity := n.operator.Nodes[m.name].Identity
	h := n.net.Start(m.name, identity.Proof.Peer())
	c := node.Config{
		Identity: identity, Documents: documents, Transport: mutable{h, m, n.gateway}, Log: slog.New(slog.DiscardHandler),
		Clock: leapingClock{leapingClock{host.SystemClock(), &m.leapt}, &n.leapt}, Dial: h.Dial, Targets: m.targets, Pool: 3, Summaries: n.summaries, Budget: n.budget, RepairAfter: n.repairAfter,
	}
	if n.staysUp {
		c.Clock = rootedClock{c.Clock, uptime.Reading{Boot: m.name, Elapsed: time.Duration(time.Now().UnixNano())}}
	}
	if m == n.gateway {
		c.Listener = h.Listen()
	} else {
		c.Disk = m.disk.Mount()
	}
	if m.folder != nil {
		c.Folder = m.folder.Mount()
	}
	running, err := node.New(c)
	n.must(err)
	home := running.Home
	if m != n.gateway {
		if h.Serve("2", running.API); n.wrap != nil {
			home = envelope.Open(n.wrap(home))
		}
	}
	h.Serve("1", home)
	ctx, cancel := context.WithCancel(n.Context())
	ended := make(chan error, 1)
	n.running.Go(func() { ended <- running.Run(ctx) })
	m.Node, m.stop = running, sync.OnceFunc(func() {
		h.Kill()
		cancel()
		if err := <-ended; err != nil && !errors.Is(err, context.Canceled) {
			n.Errorf("%s ended with %v", m.name, err)
		}
	})
}

func (n *network) halt() {
	for _, m := range append(slices.Clip(n.stores), n.gateway) {
		if m.stop != nil {
			m.stop()
		}
	}
}

// loseEveryDisk restarts the network on empty disks that nobody has provisioned.
func (n *network) loseEveryDisk() {
	n.halt()
	for _, m := range n.stores {
		m.disk = memdisk.New(2, time.Millisecond)
	}
	n.start()
}

func (n *network) client(token string, stores ...*machine) *client.Client {
	config := client.Config{Token: token, Transport: n.clients}
	for _, m := range stores {
		config.URLs = append(config.URLs, "https://"+m.name+":2")
	}
	c, err := client.New(config)
	n.must(err)
	return c
}

func (n *network) api() *client.Client { return n.client(n.operator.OperatorToken(), n.stores...) }

func (n *network) identity() *trust.Identity { return n.operator.Nodes[n.stores[0].name].Identity }

// report returns a report of a status, made now by a source of a grade from 0 to 4.
func (n *network) report(source string, grade int, thing, value string) record.Record {
	now, err := n.stores[0].Keeper.Now(n.Context())
	n.must(err)
	n.seq++
	tick := record.Tick.Milliseconds()
	return record.Record{
		Thing: thing, Attribute: "status", Seq: n.seq, Value: record.TextValue(value), ObservedAt: record.NoReading,
		Teller: record.Intern(n.name, source, "b1", source, treaty.ExampleLevel(n.name, grade)),
		Stamp:  record.Stamp{Era: now.Era, Earliest: int32(now.Earliest / tick), Latest: int32(now.Latest/tick + 1)},
	}
}

func (n *network) save(records ...record.Record) {
	n.Helper()
	n.must(errors.Join(n.stores[0].Store.Save(n.Context(), records)...))
}

// populate saves new reports about as many things.
func (n *network) populate(count int) {
	records := slices.Repeat([]record.Record{n.report("crew", 2, "", "open")}, count)
	for i := range records {
		n.seq++
		records[i].Thing, records[i].Seq = fmt.Sprint([]string{"road/", "bridge/"}[i%2], i), n.seq
	}
	n.save(records...)
}

func (n *network) status() *client.Status {
	n.Helper()
	status, err := n.api().Status(n.Context())
	n.must(err)
	return status
}

func (n *network) fact(thing string) *client.Fact {
	n.Helper()
	fact, err := n.api().Fact(n.Context(), thing, "status")
	n.must(err)
	return fact
}

type counts = map[string]int64

// holds is a check that every store counts exactly this, and that all agree on what.
func (n *network) holds(want counts) func() error {
	return func() error {
		digests := map[string]bool{}
		for _, m := range n.stores {
			status, err := n.client(n.operator.OperatorToken(), m).Status(n.Context())
			if err != nil {
				return err
			}
			maps.DeleteFunc(status.Observations, func(_ string, n int64) bool { return n == 0 })
			if digests[status.HoldingsDigest] = true; !maps.Equal(status.Observations, want) || len(digests) > 1 {
				return fmt.Errorf("%s counts %v, want %v; digests %v", m.name, status.Observations, want, digests)
			}
		}
		return nil
	}
}

// alarmed is a check that some store's alarms have this text.
func (n *network) alarmed(text string) func() error {
	return func() error {
		var all []string
		for _, m := range n.stores {
			for _, a := range m.Store.Stats().Alarms {
				all = append(all, a.Subject+": "+a.Message)
			}
			all = append(all, m.Keeper.Stats().Alarms...)
		}
		if !strings.Contains(strings.Join(all, "\n"), text) {
			return fmt.Errorf("no alarm says %q: %q", text, all)
		}
		return nil
	}
}

// now returns the label of the present on the network's timeline.
func (n *network) now() time.Time {
	now, err := n.stores[0].Keeper.Now(n.Context())
	n.must(err)
	return now.Era.Label(time.Duration(now.Latest) * time.Millisecond)
}

// imported is a check that the import point of an origin has passed a time.
func (n *network) imported(origin *network, after time.Time) func() error {
	return func() error {
		if asOf := n.status().Imports[origin.name].AsOf; asOf == nil || !asOf.After(after) {
			return fmt.Errorf("the import point of %s at %s is %v, not after %v", origin.name, n.name, asOf, after)
		}
		return nil
	}
}
