package timeline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// A year of daily restarts makes 500,000 pairs of eras, and hundreds of crossings bear on each. So all that depends on
// only one era of a pair is worked out once, here, and a pair costs one pass over two arrays. See journal/old-age.md.

// An eraNode is an era that has some crossing, and what has been worked out for it so far.
type eraNode struct {
	EraKey
	index   int        // among all eras
	rank    int        // among its network's
	network []*eraNode // in order
	steps   []homeStep

	floors atomic.Pointer[[]point]          // by rank
	views  map[string]*atomic.Pointer[view] // by the other network

	cones relations
}

// A homeStep is a home crossing, as a point from one of its eras to the other.
type homeStep struct {
	to int // a rank
	point
	oneWay bool
}

// noBound is the reading of a bound that nothing proves.
const noBound = math.MinInt64

var noPoint = point{noBound, noBound}

func once[T any](p *atomic.Pointer[T], compute func() T) T {
	known := p.Load()
	if known == nil {
		known = new(compute())
		p.CompareAndSwap(nil, known)
	}
	return *known
}

// Shed frees what has been worked out so far, and changes no answer. It is for an Order that a newer
// one has replaced. Several are kept for the answers that began under them, and are seldom asked again.
func (o *Order) Shed() {
	if o == nil {
		return
	}
	for _, e := range o.eras {
		e.floors.Store(nil)
		e.cones.row.Store(nil)
		for _, v := range e.views {
			v.Store(nil)
		}
	}
}

// numberEras makes the nodes, once all crossings have been added.
func (o *Order) numberEras() {
	keys := slices.Collect(maps.Keys(o.home))
	for _, partners := range o.between {
		for _, crossings := range partners {
			for _, c := range crossings {
				keys = append(keys, c.A)
			}
		}
	}
	slices.SortFunc(keys, EraKey.compare)
	networks := map[string][]*eraNode{}
	for i, key := range slices.Compact(keys) {
		o.eras[key] = &eraNode{EraKey: key, index: i, rank: len(networks[key.Network]), views: map[string]*atomic.Pointer[view]{}}
		networks[key.Network] = append(networks[key.Network], o.eras[key])
	}
	for key, e := range o.eras {
		e.network = networks[key.Network]
		for partner := range o.between[key.Network] {
			e.views[partner] = new(atomic.Pointer[view])
		}
		for _, c := range o.home[key] {
			if c.B == key {
				e.steps = append(e.steps, homeStep{o.eras[c.A].rank, c.backward(), c.OneWay})
			} else if !c.OneWay {
				e.steps = append(e.steps, homeStep{o.eras[c.B].rank, c.forward(), false})
			}
		}
	}
}

// homeFloors returns a point from one era to each other era of its network that
// it proves anything about. Paths with fewer one-way crossings come first, since
// each hides a gap of unknown length; then shorter paths; then the best point.
func (from *eraNode) homeFloors() []point {
	return once(&from.floors, func() []point {
		floors := slices.Repeat([]point{noPoint}, len(from.network))
		reachedIn, round := make([]int, len(floors)), 1
		reached := []int{from.rank}
		reachedIn[from.rank] = round
		// step adds the eras that are one crossing beyond those reached since some place.
		step := func(since int, oneWay bool) (added int) {
			added, round = len(reached), round+1
			for _, rank := range reached[since:] {
				for _, s := range from.network[rank].steps {
					if s.oneWay != oneWay || reachedIn[s.to] != 0 && reachedIn[s.to] != round {
						continue
					}
					p := s.point
					if rank != from.rank {
						p = point{floors[rank].x, p.floor(floors[rank].y)}
					}
					if first := reachedIn[s.to] == 0; inRange(p.y) && (first || p.y > floors[s.to].floor(p.x)) {
						if floors[s.to], reachedIn[s.to] = p, round; first {
							reached = append(reached, s.to)
						}
					}
				}
			}
			slices.Sort(reached[added:])
			return added
		}
		for layer := 0; layer < len(reached); layer = step(layer, true) {
			for edge := layer; edge < len(reached); {
				edge = step(edge, false)
			}
		}
		return floors
	})
}

// A view is when each crossing between two networks took place, by one era of either.
type view struct {
	crossings []bounds // as in Order.between
	// readings has every bound in order, so that no pair need sort them: twice its crossing's place, and one more if it is high.
	readings []int32
	lastSeen int64
	// lost has the time that was found to be lost after each crossing, or is nil if none ever was.
	lost []int64
}

func (v *view) lostAfter(crossing int32) int64 {
	if v.lost == nil {
		return 0
	}
	return v.lost[crossing]
}

// bounds say that an era had reached low before some instant, and had not passed high after it. Either may be noBound.
type bounds struct{ low, high int64 }

func (o *Order) viewOf(e *eraNode, partner string) view {
	known := e.views[partner]
	if known == nil {
		return view{}
	}
	return once(known, func() (v view) {
		crossings := o.between[e.Network][partner]
		v.crossings = make([]bounds, len(crossings))
		for i, c := range crossings {
			b := bounds{c.Sent, c.Back}
			if at := o.eras[c.A]; at != e {
				b = bounds{noBound, noBound}
				if p := at.homeFloors()[e.rank]; p != noPoint {
					b.low = p.floor(c.Sent)
				}
				if p := e.homeFloors()[at.rank]; p != noPoint {
					b.high = p.reach(c.Back)
				}
			}
			v.crossings[i] = b
			if len(o.stalls[e.Network]) > 0 {
				v.lost = append(v.lost, o.lostAfter(e.Era, Instant{c.A, c.Sent}))
			}
		}
		v.readings = inOrder(v.crossings)
		v.lastSeen = o.lastSeen(e.EraKey)
		return v
	})
}

// inOrder returns a view's readings.
func inOrder(crossings []bounds) []int32 {
	type reading struct {
		ms    int64
		place int32
	}
	compare := func(a, b reading) int {
		if a.ms != b.ms {
			return cmp.Compare(a.ms, b.ms)
		}
		return int(a.place - b.place)
	}
	// The low bounds are nearly in order already, and so are the high ones. Together they are not.
	lows, highs := make([]reading, 0, len(crossings)), make([]reading, 0, len(crossings))
	for i, b := range crossings {
		if b.low != noBound {
			lows = append(lows, reading{b.low, int32(2 * i)})
		}
		if b.high != noBound {
			highs = append(highs, reading{b.high, int32(2*i + 1)})
		}
	}
	slices.SortFunc(lows, compare)
	slices.SortFunc(highs, compare)
	all := make([]int32, len(lows)+len(highs))
	for i := range all {
		if len(highs) == 0 || len(lows) > 0 && compare(lows[0], highs[0]) < 0 {
			all[i], lows = lows[0].place, lows[1:]
		} else {
			all[i], highs = highs[0].place, highs[1:]
		}
	}
	return all
}

// A joiner holds the buffers in which two views become a Relation.
type joiner struct {
	sightings []sighting
	knots     []knot
}

var joiners = sync.Pool{New: func() any { return new(joiner) }}

// join leaves in j.knots those that relate two eras by the crossings between their networks, and any more between themselves.
func (j *joiner) join(o *Order, from, to *eraNode, more ...Crossing) (breaks int) {
	ours, theirs := o.viewOf(from, to.Network), o.viewOf(to, from.Network)
	all, n := slices.Grow(j.sightings[:0], len(theirs.crossings))[:len(theirs.crossings)], 0
	for _, i := range ours.readings {
		our, their := ours.crossings[i/2], theirs.crossings[i/2]
		below, above := our.high != noBound && their.low != noBound, our.low != noBound && their.high != noBound
		if below == (i%2 == 1) && (below || above) { // as in sighting.at
			s := &all[n]
			s.below, s.above, s.hasBelow, s.hasAbove, n = point{our.high, their.low}, point{our.low, their.high}, below, above, n+1
			s.lost = lostAfter{ours.lostAfter(i / 2), theirs.lostAfter(i / 2)}
		}
	}
	j.sightings = all[:n]
	for _, c := range more {
		lost := lostAfter{o.LostSince(c.A, c.Sent), o.LostSince(c.B, c.Earliest)}
		j.sightings = append(j.sightings, sighting{c.forward(), point{c.Sent, c.Latest}, true, true, lost})
	}
	j.knots, breaks = relate(j.knots[:0], j.sightings)
	return breaks
}

// relationOf copies the knots from one era to another network's.
func (o *Order) relationOf(from EraKey, knots []knot) *Relation {
	r := &Relation{knots: slices.Clone(knots)}
	if len(o.stalls[from.Network]) > 0 {
		r.lostSince = func(ms int64) int64 { return o.LostSince(from, ms) }
	}
	return r
}

// direct relates two eras that have crossings. It also counts how often those left the cone.
func (o *Order) direct(from, to EraKey, more ...Crossing) (r *Relation, breaks int) {
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	if breaks = j.join(o, o.eras[from], o.eras[to], more...); len(j.knots) > 0 {
		r = o.relationOf(from, j.knots)
	}
	return r, breaks
}

// abridged is direct, but keeps only the knots round the first era's own life. There are others for
// each era that lies between the two, and only a stamp that is dated far back reaches them.
func (o *Order) abridged(from, to *eraNode) *Relation {
	const leeway = 3_600_000
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	if j.join(o, from, to); len(j.knots) == 0 {
		return nil
	}
	past := func(x int64) int { return sort.Search(len(j.knots), func(i int) bool { return j.knots[i].x > x }) }
	first, end := max(past(-leeway)-1, 0), min(past(o.viewOf(from, to.Network).lastSeen+leeway)+1, len(j.knots))
	r := o.relationOf(from.EraKey, j.knots[first:end])
	if len(r.knots) < len(j.knots) {
		r.rest = &otherKnots{before: first > 0, after: end < len(j.knots), order: o, from: from, to: to}
	}
	return r
}

// otherKnots are those that an abridged Relation lacks.
type otherKnots struct {
	before, after bool // on which sides there are any
	order         *Order
	from, to      *eraNode
	found         atomic.Pointer[*Relation]
}

func (k *otherKnots) whole() *Relation {
	return once(&k.found, func() *Relation {
		r, _ := k.order.direct(k.from.EraKey, k.to.EraKey)
		return r
	})
}
