package control

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// A Design is how a network of three stores takes in another's documents.
type Design struct {
	// Door checks budgets and rivals once, where a document first enters the network, and
	// has stores keep all that they pass each other. Without it, every store applies Mended.
	Door bool
	// Gather has a store take the documents of a majority before it judges a rotation.
	Gather bool
	// Reread has a store that starts sign again the revocations that its own file voids.
	Reread bool
}

// Mended is the rules that passed every history of Try.
var Mended = Rules{Budget: "overdrawn", Rivals: "vouched", Resign: true}

// A Network is three stores, and the flaws seen in it so far.
type Network struct {
	Design
	random *rand.Rand
	stores [3][]Doc
	old    [3]bool // it knows that it has lost its disk
	away   [3]bool
	raised bool // a treaty has lifted the budget
	agreed uint64
	flaws  map[string]bool
}

func (n *Network) hold(s int, d Doc) {
	switch held := n.stores[s]; {
	case !n.Door:
		n.stores[s] = Mended.receive(held, d)
		for i, own := range n.stores[s] {
			if own.Kind == vouch && own.Signer == 0 {
				n.stores[s][i].Signer = 1 + s // so that retiring the first store's key voids its vouches
			}
		}
	case !slices.Contains(held, d):
		n.stores[s] = append(slices.Clone(held), d)
		if slices.ContainsFunc(n.stores[s], is(retirement)) {
			n.stores[s] = slices.DeleteFunc(n.stores[s], func(d Doc) bool { return d.Signer == 1 })
		}
		for _, was := range held {
			if d.Kind == retirement && was.Kind == revocation && was.Signer == 1 {
				was.Signer = 2
				n.hold(s, was)
			}
		}
	}
}

// Offer brings a document from outside to one store.
func (n *Network) Offer(s int, d Doc) {
	if n.Gather && d.Kind == rotation && !n.gather(s) {
		return
	}
	rival := d.Kind == rotation && slices.ContainsFunc(n.stores[s], is(rotation))
	if !n.Door || !rival && (d.Size == 0 || spent(n.stores[s]) <= budget) {
		n.hold(s, d)
	}
}

func (n *Network) gather(s int) bool {
	sound := 0
	for t := range n.stores {
		if !n.away[t] {
			n.pass(t, s)
			if !n.old[t] {
				sound++
			}
		}
	}
	return sound >= 2
}

func (n *Network) pass(from, to int) {
	// A store that is shown a vouch with its rotation does not sign another.
	for _, d := range slices.SortedStableFunc(slices.Values(n.stores[from]), func(a, b Doc) int { return b.Kind - a.Kind }) {
		n.hold(to, d)
	}
}

// Settle lets the stores in reach gossip, and notes what has stopped being in force.
func (n *Network) Settle() {
	for range 3 {
		for _, pair := range n.random.Perm(9) {
			if from, to := pair%3, pair/3; !n.away[from] && !n.away[to] {
				n.pass(from, to)
			}
		}
	}
	everywhere := ^uint64(0)
	for s := range n.stores {
		if !n.away[s] {
			everywhere &= n.InForce(s)
			n.flaws["split"] = n.flaws["split"] || everywhere != n.InForce(s)
			n.flaws["unbounded"] = n.flaws["unbounded"] || spent(n.stores[s]) > 2*budget
		}
	}
	n.flaws["undone"] = n.flaws["undone"] || n.agreed&^everywhere != 0
	n.agreed = everywhere
}

// InForce returns the names that count at one store.
func (n *Network) InForce(s int) uint64 {
	rules := Mended
	if n.Door {
		rules.Rivals = "lowest"
	}
	if n.raised {
		rules.Budget = ""
	}
	return rules.inForce(n.stores[s])
}

// Play runs a story 1,000 times, and returns the flaws that it saw, named as for Try.
// doc makes a document with a random digest.
func (d Design) Play(story func(n *Network, doc func(Doc) Doc)) string {
	flaws := map[string]bool{}
	for seed := range uint64(1000) {
		n := &Network{Design: d, random: rand.New(rand.NewPCG(seed, 0)), flaws: flaws}
		ids := n.random.Perm(100)
		story(n, func(d Doc) Doc {
			d.ID, ids = ids[0], ids[1:]
			return d
		})
	}
	maps.DeleteFunc(flaws, func(_ string, seen bool) bool { return !seen })
	return strings.Join(slices.Sorted(maps.Keys(flaws)), " ")
}
