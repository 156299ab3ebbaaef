package sim

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// A network is one party: its operator's keys, its machines and its clients.
type network struct {
	w        *world
	name     string
	operator *admin.Network // used by one goroutine at a time
	wrongBy  time.Duration  // all its wall clocks
	minter   *trust.Identity
	root     trust.Signer // of the clients' tokens
	clients  *memnet.Host
	devices  []*device
	saved    host.Signal // raised when a device hears "saved"
	// victim is the one store whose clock may break and whose disk may lose what
	// it synced. The design survives that of any minority, and no more.
	victim *machine

	// Guarded by w.mu.
	stores, gateways []*machine
	made             int // stores so far
	disturbances     int // faults at home that are in force
	reshaping        bool
	dead             []string              // the stores that were destroyed before they were drained
	settledDocuments []metadata.Document   // as of the last map that settled
	reserved         bool                  // by a fault that must have the network to itself
	troubled         map[*machine]*trouble // for judging whether a majority was well
	keptWaiting      atomic.Bool           // a write has been refused because answers are unconfirmed
	absences         []*absence            // for judging whether an answer may be unconfirmed
}

// A link is two gateways, of which the first dials.
type link struct {
	dialler, listener *machine
	path              memnet.Path
}

// found adds a network, which is not yet running.
func (w *world) found(name string, stores, copies, gateways int) *network {
	n := &network{
		w: w, name: name, wrongBy: between(w.random, -40*time.Minute, 40*time.Minute),
		clients: w.net.Start(name+"-clients", rpc.Peer{}), troubled: map[*machine]*trouble{},
	}
	var specs []admin.Spec
	for range stores {
		specs = append(specs, n.nextStore())
	}
	for i := range gateways {
		name := fmt.Sprintf("%s-gateway-%d", name, i+1)
		specs = append(specs, admin.Spec{Name: name, Role: trust.RoleGateway, Address: name + ":" + homePort})
	}
	var err error
	n.operator, err = admin.New(name, copies, specs...)
	w.must(err)
	for _, spec := range specs {
		n.install(spec.Name)
	}
	n.victim, n.minter = oneOf(w.random, n.stores...), n.stores[0].identity
	n.root = n.operator.Root
	w.networks = append(w.networks, n)
	return n
}

func (n *network) nextStore() admin.Spec {
	n.made++
	name := fmt.Sprintf("%s-store-%d", n.name, n.made)
	spec := admin.Spec{Name: name, Role: trust.RoleStore, Address: name + ":" + homePort, URL: "https://" + name + ":" + apiPort}
	if n.w.zones > 0 {
		spec.Zone = fmt.Sprint("zone-", n.made%n.w.zones)
	}
	return spec
}

// install makes the machine of a node that the operator has added. It is down until started.
func (n *network) install(name string) *machine {
	w := n.w
	m := &machine{
		w: w, network: n, name: name, down: 1, identity: n.operator.Nodes[name].Identity,
		ppm:      oneOf(w.random, -timeline.DriftPPM+1, timeline.DriftPPM-1, w.random.Int64N(100)-50),
		syncTime: oneOf(w.random, time.Millisecond, 4*time.Millisecond, 20*time.Millisecond),
	}
	m.disk = memdisk.New(w.random.Uint64(), m.syncTime)
	m.disk.Spare(picture.FilePrefix) // which have faults of their own
	m.clock = w.newClock(m.ppm, n.wrongBy+between(w.random, -time.Second, time.Second))
	group := &n.gateways
	if m.identity.Role == trust.RoleStore {
		w.must(store.Provision(m.disk.Mount()))
		group = &n.stores
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	*group = append(slices.Clip(*group), m)
	return m
}

// agree has the networks sign a treaty, or the next version that admits those that are new.
func (w *world) agree(networks ...*network) {
	var operators []*admin.Network
	for _, n := range networks {
		operators = append(operators, n.operator)
	}
	w.must(admin.Agree(nil, operators...))
}

// connect links each gateway of one network to one of another's.
func (w *world) connect(a, b *network, path memnet.Path) {
	for i := range max(len(a.gateways), len(b.gateways)) {
		l := link{a.gateways[i%len(a.gateways)], b.gateways[i%len(b.gateways)], path}
		if w.random.IntN(2) == 0 {
			l.dialler, l.listener = l.listener, l.dialler
		}
		l.dialler.targets = append(l.dialler.targets, gateway.Target{Network: l.listener.network.name, Address: l.listener.name + ":" + linkPort})
		w.links = append(w.links, l)
		l.set(path)
	}
}

func (l link) set(path memnet.Path) {
	l.dialler.w.net.Set(l.dialler.name, l.listener.name, path)
	l.dialler.w.net.Set(l.listener.name, l.dialler.name, path)
}

func (w *world) cutBoth(a, b string, cut memnet.Cut) {
	w.net.Cut(a, b, cut)
	w.net.Cut(b, a, cut)
}

// cutLinks cuts or mends every link.
func (w *world) cutLinks(cut memnet.Cut) {
	w.note("links", "cut", cut)
	for _, l := range w.links {
		w.cutBoth(l.dialler.name, l.listener.name, cut)
	}
}

func (w *world) linkBytes() (total int64) {
	for _, l := range w.links {
		total += w.net.Bytes(l.dialler.name, l.listener.name) + w.net.Bytes(l.listener.name, l.dialler.name)
	}
	return total
}

// boot starts every machine, and waits for the stores.
func (w *world) boot() {
	w.work.Go(w.followEras)
	w.work.Go(w.vouchForDisks)
	for _, n := range w.networks {
		for _, m := range n.machines() {
			m.documents = n.operator.State.Documents()
			m.start()
		}
	}
	for _, n := range w.networks {
		w.must(w.await(time.Minute, n.ready))
	}
}

func (n *network) allStores() []*machine {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	return n.stores
}

func (n *network) machines() []*machine { return slices.Concat(n.allStores(), n.gateways) }

// ready says which store is not.
func (n *network) ready() error {
	for _, m := range n.allStores() {
		running := m.running()
		if running == nil {
			n.w.mu.Lock()
			defer n.w.mu.Unlock()
			return errors.Join(fmt.Errorf("%s is not running", m.name), m.exit)
		}
		if !running.Store.Ready() {
			return fmt.Errorf("%s is not ready: %+v", m.name, running.Store.Stats())
		}
	}
	return nil
}

// patience is how long a client tries one call, on all the stores that it knows.
const patience = 10 * time.Second

// client returns a client that calls the given stores.
func (n *network) client(claims trust.Claims, stores ...*machine) *client.Client {
	token, err := n.root.Token(claims)
	config := client.Config{Token: token, Timeout: patience, Transport: freshnessNoter{n.clients}}
	for _, m := range stores {
		config.URLs = append(config.URLs, m.url())
	}
	c, again := client.New(config)
	if err = errors.Join(err, again); err != nil {
		panic(err) // the story made up bad claims
	}
	return c
}

func (n *network) reader(stores ...*machine) *client.Client {
	return n.client(trust.Claims{Role: trust.RoleReader, Name: "reader"}, stores...)
}

func (n *network) operatorClient() *client.Client {
	return n.client(trust.Claims{Role: trust.RoleOperator, Name: "operator"}, n.allStores()...)
}

// publish gives the stores all that the operator holds, trying until they take it.
func (n *network) publish() {
	var documents [][]byte
	for _, d := range n.operator.State.Documents() {
		documents = append(documents, d)
	}
	c := n.operatorClient()
	if err := n.w.await(5*time.Minute, func() error { return c.Publish(n.w.ctx, documents...) }); err != nil {
		n.w.history.broke("P5", "%s cannot publish: %v", n.name, err)
	}
}
