package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/testkit/memdisk"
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
	{"crash in a sync", oneStore, crashInSync},
	{"blackout on saved", allStores, blackoutOnSaved},
	{"outlive a majority", allStores, outliveMajority},
	{"slow disk", oneStore, slowDisk},
	{"pause", oneStore, func(e episode) { e.pause(e.store) }},
	{"isolate", oneStore, isolate},
	{"split", allStores, split},
	{"lossy home", allStores, lossyHome},
	{"lost replies", allStores, lostReplies},
	{"full disk", oneStore, fillDisk},
	{"failed syncs", oneStore, failSyncs},
	{"step clock", elsewhere, func(e episode) { e.store.clock.step(between(e.random, -40*time.Minute, 40*time.Minute)) }},
	{"freeze", victim, freeze},
	{"drift", victim, drift},
	{"wipe", victim, func(e episode) { e.replaceDisk(nil) }},
	{"wipe before a majority", victim, wipeBeforeMajority},
	{"address of another store", victim, misdirect},
	{"held by one store", victim, holdOnOneStore},
	{"roll back", alone, rollBack},
	{"old disk after a new one", alone, rollBackAfterARefill},
	{"flip bits", alone, damage((*memdisk.Disk).FlipBit)},
	{"truncate", alone, damage((*memdisk.Disk).Truncate)},
	{"delete", alone, damage((*memdisk.Disk).Delete)},
	{"spoiled runs", elsewhere, spoilRuns},
	{"restart on spoiled runs", oneStore, restartOnSpoiled(picture.FilePrefix)},
	{"restart on a spoiled summary", oneStore, restartOnSpoiled("summary")},
	{"damaged documents", alone, damageDocuments},
	{"revocation behind a cut", allStores, revokeBehindACut},
	{"kill the relays", allStores, killRelays},
	{"kill gateway", elsewhere, func(e episode) { e.restart(e.random.IntN(2) == 0, oneOf(e.random, e.network.gateways...)) }},
	{"pause gateway", elsewhere, func(e episode) { e.pause(oneOf(e.random, e.network.gateways...)) }},
	{"cut link", elsewhere, cutLink},
	{"cut off", elsewhere, cutOff},
	{"flap", elsewhere, flap},
	{"slow link", elsewhere, slowLink},
	{"trickling link", elsewhere, trickleLink},
	{"large packets lost", elsewhere, loseLargePackets},
	{"cut from gateways", elsewhere, cutFromGateways},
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
