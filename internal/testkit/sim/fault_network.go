package sim

import (
	"slices"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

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
