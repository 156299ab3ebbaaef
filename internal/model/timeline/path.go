package timeline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
)

// cone returns the Relation of two different eras by crossings alone. Where one of them has had no
// meeting with the other's network, as after a power cut with their link down, it goes round by others.
func (o *Order) cone(from, to EraKey) *Relation {
	a, b := o.eras[from], o.eras[to]
	if a == nil || b == nil {
		return nil
	}
	return a.cones.get(o, b, func() *Relation {
		if from.Network == to.Network || o.viewOf(a, to.Network).met && o.viewOf(b, from.Network).met {
			return o.findShortest(a, b)
		}
		part := o.cone
		if len(o.between[from.Network][to.Network]) > 0 {
			part = o.shortest // a way round takes no further way round, which could lead back here
		}
		if r := o.relayed(from, to, part); r != nil {
			return r
		}
		return o.shortest(from, to)
	})
}

// shortest is cone with no way round: networks that have ever met are related by their own crossings.
func (o *Order) shortest(from, to EraKey) *Relation {
	a, b := o.eras[from], o.eras[to]
	if a == nil || b == nil {
		return nil
	}
	return a.shortests.get(o, b, func() *Relation { return o.findShortest(a, b) })
}

func (o *Order) findShortest(from, to *eraNode) *Relation {
	switch {
	case len(o.between[from.Network][to.Network]) > 0:
		return o.abridged(from, to)
	case from.Network != to.Network:
		return o.relayed(from.EraKey, to.EraKey, o.shortest)
	case from.homeFloors()[to.rank] != noPoint:
		return &Relation{knots: []knot{{point: from.homeFloors()[to.rank]}}}
	}
	return nil
}

// relations are those from one era that have been asked for, by the other's index.
type relations struct {
	row atomic.Pointer[[]atomic.Pointer[Relation]]
}

func (all *relations) get(o *Order, to *eraNode, find func() *Relation) *Relation {
	known := &once(&all.row, func() []atomic.Pointer[Relation] { return make([]atomic.Pointer[Relation], len(o.eras)) })[to.index]
	if known.Load() == nil {
		known.CompareAndSwap(nil, cmp.Or(find(), unrelated))
	}
	if r := known.Load(); r != unrelated {
		return r
	}
	return nil
}

// unrelated is remembered in the place of nil.
var unrelated = new(Relation)

// relayed relates the eras of two networks as if those had never met, with one route for
// each neighbour that lies on a shortest path between them. part relates a route's two halves.
func (o *Order) relayed(from, to EraKey, part func(from, to EraKey) *Relation) *Relation {
	hops := o.hopsTo(to.Network, from.Network)
	var routes [][2]*Relation
	for _, network := range slices.Sorted(maps.Keys(o.between[from.Network])) {
		if n, ok := hops[network]; !ok || n != hops[from.Network]-1 {
			continue
		}
		// Any era of the neighbour gives a sound route. The best at one instant is
		// the one that lived nearest to it.
		var route [2]*Relation
		best, t := int64(math.MinInt64), o.lastSeen(from)
		for _, via := range o.erasMet(from.Network, network) {
			first, second := part(from, via), part(via, to)
			if first == nil || second == nil {
				continue
			}
			if floor := second.cone(first.cone(t)); floor > best {
				best, route = floor, [2]*Relation{first, second}
			}
		}
		if route[0] != nil {
			routes = append(routes, route)
		}
	}
	if routes == nil {
		return nil
	}
	return &Relation{routes: routes}
}

// hopsTo counts the meetings from each network to one, leaving out its meeting with another.
func (o *Order) hopsTo(network, but string) map[string]int {
	hops := map[string]int{network: 0}
	for queue := []string{network}; len(queue) > 0; queue = queue[1:] {
		for next := range o.between[queue[0]] {
			if _, ok := hops[next]; !ok && (queue[0] != network || next != but) {
				hops[next] = hops[queue[0]] + 1
				queue = append(queue, next)
			}
		}
	}
	return hops
}

// erasMet returns the eras of other that crossed with network, in order.
func (o *Order) erasMet(network, other string) (eras []EraKey) {
	for _, c := range o.between[network][other] {
		eras = append(eras, c.B)
	}
	slices.SortFunc(eras, EraKey.compare)
	return slices.Compact(eras)
}

// lastSeen returns an era's greatest reading in any crossing.
func (o *Order) lastSeen(era EraKey) (ms int64) {
	see := func(crossings []Crossing) {
		for _, c := range crossings {
			if c.A == era {
				ms = max(ms, c.Sent)
			} else if c.B == era {
				ms = max(ms, c.Latest)
			}
		}
	}
	see(o.home[era])
	for _, crossings := range o.between[era.Network] {
		see(crossings)
	}
	return ms
}
