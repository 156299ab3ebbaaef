package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/linksim"
)

// A lane does one fault at a time. Lanes run side by side, so faults overlap.
// Each network has one lane for its stores, which keeps within the promise:
// only one store at a time is without its data, or has a broken clock.
type lane struct {
	*Run
	*rand.Rand
	ctx     context.Context // of the fault under way
	network string
	nodes   []lab.Node
	node    lab.Node // the victim, drawn from nodes
	err     error    // the first failure of the fault under way
}

type fault struct {
	name string
	do   func(*lane)
}

// recovery is how long a node has to come back by itself.
const recovery = 2 * time.Minute

var storeFaults = []fault{
	{"kill", func(l *lane) { l.restart(l.linger) }},
	{"pause", func(l *lane) { l.during(machine.Task{Verb: machine.Pause}, machine.Task{Verb: machine.Resume}) }},
	{"freeze", func(l *lane) {
		l.during(machine.Task{Verb: machine.Freeze, Duration: 1000 * time.Hour}, machine.Task{Verb: machine.Resume})
	}},
	{"runaway clock", func(l *lane) {
		l.during(machine.Task{Verb: machine.Drift, Number: l.sign() * 20_000}, machine.Task{Verb: machine.Drift})
	}},
	{"full disk", func(l *lane) { l.during(machine.Task{Verb: machine.Fill, Number: 1}, machine.Task{Verb: machine.Fill}) }},
	{"empty disk", func(l *lane) { l.restart(func() { l.on(machine.Task{Verb: machine.Wipe}, l.node) }) }},
	{"damaged files", func(l *lane) {
		l.restart(func() { l.on(machine.Task{Verb: machine.Damage, Number: l.Int64()}, l.node) })
	}},
	{"damaged documents", func(l *lane) {
		l.restart(func() { l.on(machine.Task{Verb: machine.DamageDocuments, Number: l.Int64()}, l.node) })
	}},
	{"old disk", func(l *lane) { l.snapshot(); l.restart(l.rollBack) }},
	{"home cut", func(l *lane) { l.isolate(true, true) }},
	{"one-way home cut", func(l *lane) { out := l.IntN(2) == 0; l.isolate(out, !out) }},
	{"cut from gateways", (*lane).cutFromGateways},
	{"all stores killed", (*lane).blackout},
	{"map change", func(l *lane) { l.resize(func() {}, func() {}) }},
	{"old disk in a map change", func(l *lane) { l.resize(l.snapshot, l.rollBack) }},
}

var gatewayFaults = []fault{
	{"gateway kill", func(l *lane) { l.restart(l.linger) }},
	{"gateway pause", func(l *lane) { l.during(machine.Task{Verb: machine.Pause}, machine.Task{Verb: machine.Resume}) }},
	{"all gateways killed", func(l *lane) {
		l.on(machine.Task{Verb: machine.Kill}, l.nodes...)
		l.start(l.nodes...)
	}},
}

var clockFaults = []fault{
	{"clock step", func(l *lane) { l.on(machine.Task{Verb: machine.Skew, Duration: l.skew()}, l.node) }},
	{"network's clocks off", func(l *lane) { l.on(machine.Task{Verb: machine.Skew, Duration: l.skew()}, l.nodes...) }},
}

var linkFaults = []fault{
	{"link cut", func(l *lane) { l.breakLinks(machine.Task{Verb: machine.Cut}, l.linger) }},
	{"one-way link cut", func(l *lane) {
		l.breakLinks(machine.Task{Verb: machine.Silence, Side: linksim.Side(l.IntN(2))}, l.linger)
	}},
	{"large packets lost", func(l *lane) { l.breakLinks(machine.Task{Verb: machine.Spoil, Number: int64(linksim.Narrow)}, l.dwell) }},
	{"trickling link", func(l *lane) {
		l.breakLinks(machine.Task{Verb: machine.Spoil, Number: int64(linksim.Trickle)}, l.dwell)
	}},
	{"flapping link", func(l *lane) {
		for range 8 {
			l.breakLinks(machine.Task{Verb: machine.Cut}, func() { l.wait(0, 200*time.Millisecond) })
			l.wait(50*time.Millisecond, 400*time.Millisecond)
		}
	}},
}

func (r *Run) startLanes() {
	for _, network := range r.Lab.Order {
		r.startLane(network+" stores", network, r.Lab.Select(network, lab.Store), storeFaults, nil)
		r.startLane(network+" gateways", network, r.Lab.Select(network, lab.Gateway), gatewayFaults, nil)
		r.startLane(network+" clocks", network, r.Lab.Select(network, ""), clockFaults, nil)
	}
	if first := r.Lab.Order[0]; len(r.Lab.Order) > 1 {
		r.startLane("budgets", first, r.Lab.Select(first, lab.Store), budgetFaults(), nil)
	}
	r.startLane("links", "", r.Lab.Select("", lab.Gateway), linkFaults, r.linkUp)
}

// startLane deals its faults like cards, so that every kind comes before any comes again.
func (r *Run) startLane(name, network string, nodes []lab.Node, faults []fault, after <-chan struct{}) {
	l := &lane{Run: r, Rand: r.random(name), network: network, nodes: nodes}
	r.spawn(&r.lanes, func() error {
		if after != nil {
			select {
			case <-after:
			case <-r.harming.Done():
			}
		}
		for {
			for _, i := range l.Perm(len(faults)) {
				if !l.wait(500*time.Millisecond, 2*time.Second) {
					return nil
				}
				if err := l.inject(faults[i]); err != nil {
					return err
				}
			}
		}
	})
}

func (l *lane) inject(f fault) error {
	var cancel context.CancelFunc
	l.ctx, cancel = context.WithTimeout(l.life, recovery)
	defer cancel()
	l.node = l.nodes[l.IntN(len(l.nodes))]
	l.Say("fault: %s (%s), at true time %v", f.name, l.node.Name, l.now().Round(time.Millisecond))
	l.mu.Lock()
	l.injected[f.name]++
	l.mu.Unlock()
	if f.do(l); l.err != nil {
		return fmt.Errorf("after the fault %q on %s: %w", f.name, l.node.Name, l.err)
	}
	return nil
}

func (l *lane) try(do func() error) {
	if l.err == nil {
		l.err = do()
	}
}

func (l *lane) on(t machine.Task, nodes ...lab.Node) {
	l.try(func() error { return l.Lab.On(l.ctx, t, nodes...) })
}

func (l *lane) start(nodes ...lab.Node) { l.try(func() error { return l.Lab.Start(l.ctx, nodes...) }) }

// wait reports false, and is cut short, once the faults are to end.
func (l *lane) wait(least, most time.Duration) bool {
	return host.Sleep(l.harming, least+time.Duration(l.Int64N(int64(most-least))))
}

func (l *lane) linger()             { l.wait(300*time.Millisecond, 3*time.Second) }
func (l *lane) sign() int64         { return 2*l.Int64N(2) - 1 }
func (l *lane) skew() time.Duration { return time.Duration(l.Int64N(3)-1) * 40 * time.Minute }

// dwell is long enough, most times, for a fault that shows no error to be found out.
func (l *lane) dwell() { l.wait(3*time.Second, 20*time.Second) }

func (l *lane) during(do, undo machine.Task) {
	l.on(do, l.node)
	l.linger()
	l.on(undo, l.node)
	l.start(l.node) // it runs already, so this waits until it answers
}

func (l *lane) restart(meanwhile func()) {
	l.on(machine.Task{Verb: machine.Kill}, l.node)
	meanwhile()
	l.start(l.node)
}

// isolate stalls the victim's calls to the rest of its network, or theirs to it.
func (l *lane) isolate(outward, inward bool) {
	others := slices.DeleteFunc(l.Lab.Select(l.network, ""), func(n lab.Node) bool { return n == l.node })
	if outward {
		var addresses []string
		for _, n := range others {
			addresses = append(addresses, n.Address)
		}
		l.on(machine.Task{Verb: machine.Isolate, Addresses: addresses}, l.node)
	}
	if inward {
		l.on(machine.Task{Verb: machine.Isolate, Addresses: []string{l.node.Address}}, others...)
	}
	l.linger()
	l.on(machine.Task{Verb: machine.Isolate}, append(others, l.node)...)
	l.start(l.node)
}

// cutFromGateways leaves the victim its peers, and stalls its calls to some or all of its gateways.
func (l *lane) cutFromGateways() {
	var addresses []string
	for _, n := range l.Lab.Select(l.network, lab.Gateway) {
		addresses = append(addresses, n.Address)
	}
	l.on(machine.Task{Verb: machine.Isolate, Addresses: addresses[l.IntN(len(addresses)):]}, l.node)
	l.dwell()
	l.on(machine.Task{Verb: machine.Isolate}, l.node)
}

func (l *lane) blackout() {
	mark := func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.outages[l.network]++
	}
	mark()
	defer mark()
	l.on(machine.Task{Verb: machine.Kill}, l.nodes...)
	l.start(l.nodes...)
}

func (l *lane) snapshot() {
	for _, verb := range []machine.Verb{machine.Pause, machine.Snapshot, machine.Resume} {
		l.on(machine.Task{Verb: verb}, l.node)
	}
	l.linger()
}

func (l *lane) rollBack() { l.on(machine.Task{Verb: machine.Rollback}, l.node) }

// resize adds a store and drains it again. It calls before ahead of each move, and
// whileDead when it has killed the victim in the middle of one.
func (l *lane) resize(before, whileDead func()) {
	var guests []lab.Node
	move := func(change func() error) {
		before()
		l.try(change)
		l.wait(0, 200*time.Millisecond)
		l.restart(whileDead)
		l.try(func() error { return l.Lab.AwaitMap(l.ctx, l.network) })
	}
	move(func() (err error) {
		guests, err = l.Lab.AddStores(l.ctx, l.network, 1)
		return err
	})
	l.linger()
	move(func() error { return l.Lab.Drain(l.ctx, l.network, guests...) })
	l.try(func() error { return l.Lab.AwaitMap(l.ctx, l.network, guests...) })
	l.on(machine.Task{Verb: machine.Kill}, guests...)
}

// breakLinks breaks the victim's links, or half the time all links.
func (l *lane) breakLinks(how machine.Task, meanwhile func()) {
	links := l.Lab.Links
	if l.IntN(2) == 0 {
		links = slices.DeleteFunc(slices.Clone(links), func(link lab.Link) bool { return !slices.Contains(link.Gateways[:], l.node.Name) })
	}
	l.try(func() error {
		err := l.Lab.OnLinks(l.ctx, how, links...)
		meanwhile()
		return errors.Join(err, l.Lab.OnLinks(l.ctx, machine.Task{Verb: machine.Heal}, links...))
	})
}
