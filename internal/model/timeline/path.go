package timeline

import (
	"maps"
	"math"
	"slices"

	"example.org/entente/internal/model/record"
)

// cone returns the Relation of two different eras by crossings alone. Where one of them has had no
// meeting with the other's network, as after a power cut with their link down, it goes round by others.
func (o *Order) cone(from, to EraKey) *Relation {
	if from.Network == to.Network {
		return o.shortest(from, to)
	}
	return memo(&o.cones, [2]EraKey{from, to}, func() *Relation {
		if o.hasMet(from, to.Network) && o.hasMet(to, from.Network) {
			return o.shortest(from, to)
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
	return memo(&o.shortests, [2]EraKey{from, to}, func() *Relation {
		if from.Network == to.Network {
			if p, ok := o.homeFloors(from)[to.Era]; ok {
				return &Relation{knots: []knot{{point: p}}}
			}
			return nil
		}
		if len(o.between[from.Network][to.Network]) > 0 {
			r, _ := o.direct(from, to)
			return r
		}
		return o.relayed(from, to, o.shortest)
	})
}

// hasMet reports whether an era has crossed with a network, or one has from which no gap of unknown length parts it.
func (o *Order) hasMet(era EraKey, network string) bool {
	return slices.ContainsFunc(o.between[era.Network][network], func(c Crossing) bool {
		return c.A == era || o.shortest(era, c.A) != nil && o.shortest(c.A, era) != nil
	})
}

// homeFloors returns a point from one era to each other era of its network that
// it proves anything about. Paths with fewer one-way crossings come first, since
// each hides a gap of unknown length; then shorter paths; then the best point.
func (o *Order) homeFloors(from EraKey) map[record.Era]point {
	return memo(&o.floors, from, func() map[record.Era]point {
		floors := map[record.Era]point{}
		// step reaches the eras that are one crossing beyond some, and returns them.
		step := func(eras []record.Era, oneWay bool) (reached []record.Era) {
			found := map[record.Era]point{}
			for _, era := range eras {
				for _, c := range o.home[EraKey{from.Network, era}] {
					if c.OneWay != oneWay || c.OneWay && c.B.Era != era {
						continue
					}
					if c.B.Era != era {
						c = c.reversed()
					}
					if _, known := floors[c.A.Era]; known || c.A == from {
						continue
					}
					p := c.backward()
					if era != from.Era {
						p = point{floors[era].x, p.floor(floors[era].y)}
					}
					if best, ok := found[c.A.Era]; inRange(p.y) && (!ok || p.y > best.floor(p.x)) {
						found[c.A.Era] = p
					}
				}
			}
			maps.Copy(floors, found)
			return slices.Sorted(maps.Keys(found))
		}
		for layer := []record.Era{from.Era}; len(layer) > 0; layer = step(layer, true) {
			for edge := layer; len(edge) > 0; {
				edge = step(edge, false)
				layer = append(layer, edge...)
			}
		}
		return floors
	})
}

// carry takes a point between eras a and b, of two networks, to one between from
// and to, of the same two.
func (o *Order) carry(p point, from, a, b, to EraKey) (point, bool) {
	if from != a {
		home, ok := o.homeFloors(from)[a.Era]
		if !ok {
			return p, false
		}
		p.x = home.reach(p.x)
	}
	if b != to {
		home, ok := o.homeFloors(b)[to.Era]
		if !ok {
			return p, false
		}
		p.y = home.floor(p.y)
	}
	return p, true
}

// direct relates two eras by the crossings between their networks, and any more.
func (o *Order) direct(from, to EraKey, more ...Crossing) (r *Relation, breaks int) {
	var sightings []sighting
	for _, c := range slices.Concat(o.between[from.Network][to.Network], more) {
		var s sighting
		s.below, s.hasBelow = o.carry(c.forward(), from, c.A, c.B, to)
		back, ok := o.carry(c.backward(), to, c.B, c.A, from)
		s.above, s.hasAbove = point{back.y, back.x}, ok
		if s.hasBelow || s.hasAbove {
			sightings = append(sightings, s)
		}
	}
	return relate(sightings)
}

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
