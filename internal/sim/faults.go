package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"entente/internal/memdisk"
	"entente/internal/memnet"
)

// A fault does harm to a network for a while, and returns when it has healed.
type fault struct {
	name  string
	scope scope
	run   func(e episode)
}

// A scope is what a fault disturbs, which decides what it may overlap.
type scope int

const (
	elsewhere scope = iota // not the stores or their network
	oneStore               // the episode's store
	victim                 // the same, but only ever the network's victim
	allStores
	// alone is for the victim's silent loss of what it synced. That can be noticed only by
	// hearing from whoever else holds it, so it waits until the network is otherwise well.
	alone
)

// An episode is one fault's time and place.
type episode struct {
	*world
	random  *rand.Rand
	network *network
	store   *machine
	lasts   time.Duration
}

func (e episode) wait() { e.sleep(e.lasts) }

var faults = []fault{
	{"kill", oneStore, func(e episode) { e.restart(false, e.store) }},
	{"power cut", oneStore, func(e episode) { e.restart(true, e.store) }},
	{"site power cut", allStores, func(e episode) { e.restart(true, e.network.machines()...) }},
	{"pause", oneStore, func(e episode) { e.pause(e.store) }},
	{"isolate", oneStore, isolate},
	{"split", allStores, split},
	{"lossy home", allStores, lossyHome},
	{"lost replies", allStores, lostReplies},
	{"full disk", oneStore, fillDisk},
	{"step clock", elsewhere, func(e episode) { e.store.clock.step(between(e.random, -40*time.Minute, 40*time.Minute)) }},
	{"freeze", victim, freeze},
	{"drift", victim, drift},
	{"wipe", victim, func(e episode) { e.replaceDisk(nil) }},
	{"roll back", alone, rollBack},
	{"flip bits", alone, damage((*memdisk.Disk).FlipBit)},
	{"truncate", alone, damage((*memdisk.Disk).Truncate)},
	{"delete", alone, damage((*memdisk.Disk).Delete)},
	{"kill gateway", elsewhere, func(e episode) { e.restart(e.random.IntN(2) == 0, oneOf(e.random, e.network.gateways...)) }},
	{"pause gateway", elsewhere, func(e episode) { e.pause(oneOf(e.random, e.network.gateways...)) }},
	{"cut link", elsewhere, cutLink},
	{"cut off", elsewhere, cutOff},
	{"flap", elsewhere, flap},
	{"slow link", elsewhere, slowLink},
	{"advance", elsewhere, func(e episode) { e.advance(between(e.random, time.Minute, 12*time.Hour)) }},
}

// inflict starts a fault, unless its network is reserved for another.
func (w *world) inflict(f fault, n *network, lasts time.Duration) {
	e := episode{w, w.fork(), n, oneOf(w.random, n.allStores()...), lasts}
	if f.scope == victim || f.scope == alone {
		e.store = n.victim
	}
	w.mu.Lock()
	barred := f.scope != elsewhere && n.reserved || !slices.Contains(n.stores, e.store)
	n.reserved = n.reserved || !barred && f.scope == alone
	w.mu.Unlock()
	if barred {
		return
	}
	over := func() {}
	switch f.scope {
	case oneStore, victim:
		over = n.trouble(e.store)
	case allStores:
		over = n.trouble(n.allStores()...)
	}
	w.history.count(func(t *tally) { t.Faults++ })
	w.faults.Go(func() {
		if f.scope == alone {
			defer n.release()
			if w.await(time.Minute, n.calm) != nil {
				return // the check for convergence says why
			}
			over = n.trouble(e.store)
		}
		w.note(f.name, "network", n.name, "store", e.store.name, "lasts", lasts)
		f.run(e)
		w.note(f.name+" is over", "network", n.name, "store", e.store.name)
		over()
	})
}

func (n *network) release() {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	n.reserved = false
}

var errDisturbed = errors.New("a fault is in force")

// calm says why the network is not wholly well.
func (n *network) calm() error {
	n.w.mu.Lock()
	disturbed := n.disturbances > 0
	n.w.mu.Unlock()
	if disturbed {
		return errDisturbed
	}
	return n.ready()
}

func (e episode) restart(powerCut bool, machines ...*machine) {
	for _, m := range machines {
		e.note("stop", "node", m.name, "power_cut", powerCut)
		m.stop(powerCut)
	}
	e.wait()
	for _, i := range e.random.Perm(len(machines)) {
		e.note("start", "node", machines[i].name)
		if machines[i].start(); !slices.Contains(e.network.gateways, machines[i]) {
			machines[i].pounce()
		}
		e.sleep(oneOf(e.random, 0, 0, between(e.random, 0, 2*time.Second)))
	}
}

func (e episode) pause(m *machine) {
	m.pause(1)
	e.wait()
	m.pause(-1)
	if m == e.store {
		m.pounce()
	}
}

// cut breaks the paths from each of some machines to each of others for a while, in one direction or both.
func (e episode) cut(some, others []*machine) {
	kind, ways := oneOf(e.random, memnet.Silent, memnet.Silent, memnet.Reset), oneOf(e.random, "both", "both", "out", "in")
	set := func(cut memnet.Cut) {
		for _, a := range some {
			for _, b := range others {
				if a != b && ways != "in" {
					e.net.Cut(a.name, b.name, cut)
				}
				if a != b && ways != "out" {
					e.net.Cut(b.name, a.name, cut)
				}
			}
		}
	}
	e.note("cut", "first", some[0].name, "of", len(some), "from", others[0].name, "of", len(others), "kind", kind, "ways", ways)
	set(kind)
	e.wait()
	set(memnet.Whole)
}

func isolate(e episode) {
	e.cut([]*machine{e.store}, e.network.machines())
	e.store.pounce()
}

// split cuts between two groups. Any machines left over reach both.
func split(e episode) {
	all := e.network.machines()
	e.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	at := 1 + e.random.IntN(len(all)-1)
	e.cut(all[:at], all[at:at+1+e.random.IntN(len(all)-at)])
}

func lossyHome(e episode) {
	all := e.network.machines()
	set := func(path memnet.Path) {
		for _, a := range all {
			for _, b := range all {
				if a != b {
					e.net.Set(a.name, b.name, path)
				}
			}
		}
	}
	set(memnet.Path{Delay: time.Millisecond, Jitter: between(e.random, 0, 300*time.Millisecond), Loss: 0.3 * e.random.Float64()})
	e.wait()
	set(homePath)
}

// lostReplies makes clients send again, often to another store, what was in fact saved.
func lostReplies(e episode) {
	lossy := homePath
	lossy.Loss = 0.5
	stores := e.network.allStores()
	for _, path := range []memnet.Path{lossy, homePath} {
		for _, m := range stores {
			e.net.Set(m.name, e.network.name+"-clients", path)
		}
		if path == lossy {
			e.wait()
		}
	}
}

func fillDisk(e episode) {
	e.store.disk.SetRoom(e.random.Int64N(2000))
	e.wait()
	e.store.disk.SetRoom(-1)
}

// freeze suspends a machine: it does nothing, and its clocks stand still.
func freeze(e episode) {
	e.store.clock.freeze()
	defer e.store.clock.thaw()
	if e.random.IntN(3) == 0 {
		e.wait() // only the clock has stopped
	} else {
		e.pause(e.store)
	}
}

func drift(e episode) {
	e.store.clock.drift(oneOf[int64](e.random, -500_000, -20_000, 20_000, 500_000))
	e.wait()
	e.store.clock.drift(e.store.ppm)
}

// replaceDisk restarts the store on another disk, and waits until it has refilled.
func (e episode) replaceDisk(image memdisk.Image) {
	e.store.stop(false)
	e.store.disk.Restore(image)
	e.revive()
}

func (e episode) revive() {
	e.sleep(between(e.random, 0, 2*time.Second))
	e.store.start()
	e.store.pounce()
	_ = e.await(2*time.Minute, e.network.ready) // the check for convergence says why not
}

func rollBack(e episode) {
	backup := e.store.disk.Copy()
	e.wait()
	e.replaceDisk(backup)
}

// damage harms the files of a running store, which later restarts on them.
func damage(harm func(*memdisk.Disk) string) func(episode) {
	return func(e episode) {
		for range 1 + e.random.IntN(3) {
			e.note("damage", "node", e.store.name, "file", harm(e.store.disk))
		}
		e.sleep(oneOf(e.random, 0, e.lasts))
		e.store.stop(false)
		e.revive()
	}
}

// ownLink returns one of the network's links.
func (e episode) ownLink() link {
	return oneOf(e.random, slices.DeleteFunc(slices.Clone(e.links), func(l link) bool {
		return l.dialler.network != e.network && l.listener.network != e.network
	})...)
}

func cutLink(e episode) {
	l := e.ownLink()
	e.cut([]*machine{l.dialler}, []*machine{l.listener})
}

func cutOff(e episode) {
	var others []*machine
	for _, n := range e.networks {
		if n != e.network {
			others = append(others, n.gateways...)
		}
	}
	e.lasts *= 2
	e.cut(e.network.gateways, others)
}

func flap(e episode) {
	l := e.ownLink()
	for range 4 {
		e.cutBoth(l.dialler.name, l.listener.name, memnet.Reset)
		e.sleep(between(e.random, 0, e.lasts/4))
		e.cutBoth(l.dialler.name, l.listener.name, memnet.Whole)
		e.sleep(between(e.random, 0, e.lasts/2))
	}
}

func slowLink(e episode) {
	l := e.ownLink()
	l.set(trickle)
	e.wait()
	l.set(l.path)
}

// The qualities of links.
var (
	fibre     = memnet.Path{Delay: 25 * time.Millisecond}
	satellite = memnet.Path{Delay: 300 * time.Millisecond, Jitter: 20 * time.Millisecond, BytesPerSecond: 5e6 / 8}
	trickle   = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 50e3 / 8}
)
