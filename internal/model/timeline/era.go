package timeline

import (
	"maps"
	"math"
	"slices"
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

	cones, shortests relations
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
	if p.Load() == nil {
		p.CompareAndSwap(nil, new(compute()))
	}
	return *p.Load()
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
	// met says that the era has crossed with the other network, or one has from which no gap of unknown length parts it.
	met bool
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
			v.crossings[i], v.met = b, v.met || b.low != noBound && b.high != noBound
		}
		return v
	})
}

// A joiner holds the buffers in which two views become a Relation.
type joiner struct {
	sightings []sighting
	knots     []knot
}

var joiners = sync.Pool{New: func() any { return new(joiner) }}

func (j *joiner) sight(from, to bounds) {
	if below, above := from.high != noBound && to.low != noBound, from.low != noBound && to.high != noBound; below || above {
		j.sightings = append(j.sightings, sighting{point{from.high, to.low}, point{from.low, to.high}, below, above})
	}
}

// join leaves in j.knots those that relate two eras by the crossings between their networks, and any more between themselves.
func (j *joiner) join(o *Order, from, to *eraNode, more ...Crossing) (breaks int) {
	j.sightings = j.sightings[:0]
	theirs := o.viewOf(to, from.Network).crossings
	for i, ours := range o.viewOf(from, to.Network).crossings {
		j.sight(ours, theirs[i])
	}
	for _, c := range more {
		j.sight(bounds{c.Sent, c.Back}, bounds{c.Earliest, c.Latest})
	}
	j.knots, breaks = relate(j.knots[:0], j.sightings)
	return breaks
}

// direct relates two eras that have crossings. It also counts how often those left the cone.
func (o *Order) direct(from, to EraKey, more ...Crossing) (r *Relation, breaks int) {
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	if breaks = j.join(o, o.eras[from], o.eras[to], more...); len(j.knots) > 0 {
		r = &Relation{knots: slices.Clone(j.knots)}
	}
	return r, breaks
}

// abridged is direct, in one quick pass. Each era that lies between the two adds crossings that bound only from
// below, at readings before the first era's zero. From the best of those on, the others change no floor.
// So they are left out until a stamp that is backdated further needs them.
func (o *Order) abridged(from, to *eraNode) *Relation {
	ours, theirs := o.viewOf(from, to.Network).crossings, o.viewOf(to, from.Network).crossings
	best, above, later := noPoint, false, false
	bestHeight := int64(math.MinInt64)
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	j.sightings = j.sightings[:0]
	for i, our := range ours {
		their := theirs[i]
		above = above || our.low != noBound && their.high != noBound
		if p := (point{our.high, their.low}); p.x == noBound || p.y == noBound {
			continue
		} else if p.x > 0 {
			later = true
			j.sight(our, their)
		} else if height := p.height(); height > bestHeight || height == bestHeight && p.x < best.x {
			best, bestHeight = p, height
		}
	}
	if best == noPoint && !later {
		return nil
	} else if best == noPoint || above {
		r, _ := o.direct(from.EraKey, to.EraKey)
		return r
	}
	j.sightings = append(j.sightings, sighting{below: best, hasBelow: true})
	j.knots, _ = relate(j.knots[:0], j.sightings)
	return &Relation{knots: slices.Clone(j.knots), early: &earlyKnots{before: best.x, order: o, from: from, to: to}}
}

// height orders points by their floors at any reading after both. Rounding never reverses that order.
func (p point) height() int64 { return coneRatio*(p.y-p.x) + p.x }

// earlyKnots finds the whole of an abridged Relation.
type earlyKnots struct {
	before   int64 // the reading below which it is needed
	order    *Order
	from, to *eraNode
	found    atomic.Pointer[*Relation]
}

func (e *earlyKnots) whole() *Relation {
	return once(&e.found, func() *Relation {
		r, _ := e.order.direct(e.from.EraKey, e.to.EraKey)
		return r
	})
}
