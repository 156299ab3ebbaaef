package sim

import (
	"slices"
	"time"
)

// A topology says which networks have links, by their places in names.
type topology struct {
	name  string
	size  int
	links [][2]int
	late  bool // the last network signs only in mid-story
}

var names = []string{"norvale", "tessaly", "aldmoor", "brisca"}

var (
	pair    = topology{"pair", 2, [][2]int{{0, 1}}, false}
	ring    = topology{"ring", 3, [][2]int{{0, 1}, {1, 2}, {2, 0}}, false}
	chain   = topology{"chain", 3, [][2]int{{0, 1}, {1, 2}}, false}
	joiner  = topology{"late joiner", 3, [][2]int{{0, 1}, {1, 2}}, true}
	diamond = topology{"diamond", 4, [][2]int{{0, 1}, {0, 2}, {1, 3}, {2, 3}}, false}
)

// A shape is the size of one network.
type shape struct{ stores, copies, gateways int }

var small = shape{3, 3, 1}

// build founds and starts the networks of a topology. The first has the given shape.
func (w *world) build(t topology, first shape) {
	w.note("build", "topology", t.name, "first", first)
	for i, name := range names[:t.size] {
		s := small
		if i == 0 {
			s = first
		}
		w.found(name, s.stores, s.copies, s.gateways)
	}
	founders := w.networks
	if t.late {
		founders = founders[:t.size-1]
	}
	w.agree(founders...)
	for _, l := range t.links {
		w.connect(w.networks[l[0]], w.networks[l[1]], oneOf(w.random, fibre, fibre, satellite))
	}
	w.boot()
}

// admitLast brings the last network into the treaty.
func (w *world) admitLast() {
	w.note("admit", "network", w.networks[len(w.networks)-1].name)
	w.agree(w.networks...)
	for _, n := range w.networks {
		n.publish()
	}
}

// anyStory is the story that a seed tells. Each seed leaves out most kinds of
// fault, so that the rest come often enough to meet each other.
func anyStory(w *world) { anyStoryWith(w, func(*network) {}) }

// anyStoryWith also does something to a network just before each of its faults.
func anyStoryWith(w *world, also func(*network)) {
	r := w.random
	if r.IntN(2) == 0 {
		w.runs = tinyRuns
	}
	if r.IntN(3) == 0 {
		w.summariseAlways(between(r, 0, 15*time.Second))
	}
	t := oneOf(r, pair, pair, pair, pair, pair, pair, ring, chain, joiner, diamond)
	w.build(t, oneOf(r, small, small, small, shape{3, 3, 2}, shape{4, 3, 2}, shape{5, 5, 1}, shape{6, 3, 1}))
	kinds := slices.Clone(faults)
	r.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:oneOf(r, 2, 4, 8, len(kinds))]

	const steps = 16
	first := w.networks[0]
	joinAt, reshapes := r.IntN(steps), r.IntN(4) == 0
	stop := w.load()
	for step := range steps {
		w.sleep(between(r, 0, 3*time.Second))
		// Most faults fall on one network, for the same reason.
		n := oneOf(r, first, oneOf(r, w.networks...))
		also(n)
		w.inflict(oneOf(r, kinds...), n, between(r, 0, oneOf(r, time.Second, 5*time.Second, 12*time.Second)))
		if t.late && step == joinAt {
			w.admitLast()
		}
		if reshapes && r.IntN(6) == 0 {
			first.reshape(first.anyReshaping())
		}
		if w.t.Failed() {
			break
		}
	}
	if r.IntN(8) == 0 && !w.t.Failed() {
		first.rollBackInAMove()
	} else if r.IntN(8) == 0 && !w.t.Failed() {
		first.fillDiskInAMove()
	}
	stop()
	w.converge()
}
