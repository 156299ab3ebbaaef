package timeline

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.org/entente/internal/model/record"
)

// A plainOrder works out each pair by itself, as partners on earlier releases do. Floors must agree to the millisecond.
type plainOrder struct {
	*Order
	floors *sync.Map
}

// homeFloors returns a point from one era to each other era of its network that
// it proves anything about. Paths with fewer one-way crossings come first, since
// each hides a gap of unknown length; then shorter paths; then the best point.
func (o plainOrder) homeFloors(from EraKey) map[record.Era]point {
	return memo(o.floors, from, func() map[record.Era]point {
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
func (o plainOrder) carry(p point, from, a, b, to EraKey) (point, bool) {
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

// direct relates two eras by the crossings between their networks.
func (o plainOrder) direct(from, to EraKey) *Relation {
	var sightings []sighting
	for _, c := range o.between[from.Network][to.Network] {
		var s sighting
		s.below, s.hasBelow = o.carry(c.forward(), from, c.A, c.B, to)
		back, ok := o.carry(c.backward(), to, c.B, c.A, from)
		s.above, s.hasAbove = point{back.y, back.x}, ok
		if s.hasBelow || s.hasAbove {
			sightings = append(sightings, s)
		}
	}
	if knots, _ := relate(nil, sightings); len(knots) > 0 {
		return &Relation{knots: knots}
	}
	return nil
}

func (o plainOrder) relation(from, to EraKey) *Relation {
	if from.Network != to.Network {
		return o.direct(from, to)
	} else if p, ok := o.homeFloors(from)[to.Era]; ok {
		return &Relation{knots: []knot{{point: p}}}
	}
	return nil
}

func TestRelationsAreThoseOfEachPairByItself(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 44))
		_, crossings := newWorld(rng, 3, 1+rng.IntN(7), seed%4 > 0)
		if seed%3 == 0 {
			_, crossings = daily(rng, 12, 86_400_000>>rng.IntN(14))
		}
		for range rng.IntN(3) * rng.IntN(6) { // lies, and second ways from one era to another
			c := crossings[rng.IntN(len(crossings))]
			c.B, c.Latest = crossings[rng.IntN(len(crossings))].B, c.Latest+rng.Int64N(1e6)
			crossings = append(crossings, c)
		}
		o := orderOf(crossings...)
		plain := plainOrder{o, new(sync.Map)}
		eras := slices.SortedFunc(maps.Keys(o.eras), EraKey.compare)
		for i, from := range eras {
			if i == len(eras)/2 {
				o.Shed()
			}
			for _, to := range eras {
				if from == to || from.Network != to.Network && len(o.between[from.Network][to.Network]) == 0 {
					continue
				}
				relation := plain.relation(from, to)
				for range 8 {
					at := rng.Int64N(2<<30) >> rng.IntN(24) * (1 - 2*rng.Int64N(2))
					got, related := o.cone(from, to).Floor(at)
					if want, ok := relation.Floor(at); got != want || related != ok {
						t.Fatalf("seed %d: %v at %d gives %v %d, %t; want %d, %t", seed, from, at, to, got, related, want, ok)
					}
					if from.Network != to.Network {
						continue
					}
					if home, ok := o.Home(from).Floor(at, o.Home(to)); home != got || ok != related {
						t.Fatalf("seed %d: at home, %v at %d gives %v %d, %t; want %d, %t", seed, from, at, to, home, ok, got, related)
					}
				}
			}
		}
	}
}

// daily returns the eras and crossings of two networks that meet each day, restart each night, and sometimes lose power.
func daily(rng *rand.Rand, days int, day int64) (eras []EraKey, crossings []Crossing) {
	for i := range days {
		a, b := EraKey{"a", record.Era(i + 1)}, EraKey{"b", record.Era(i + 1)}
		eras, crossings = append(eras, a, b), append(crossings, met(a, 1000+rng.Int64N(2000), b, 1000+rng.Int64N(2000)))
		for k := len(eras) - 2; i > 0 && k < len(eras); k++ {
			c := met(eras[k-2], day+rng.Int64N(5000), eras[k], 1000)
			c.OneWay = rng.IntN(10) == 0
			crossings = append(crossings, c)
		}
	}
	return eras, crossings
}

// BenchmarkEveryPairOfAYear is the most that a new crossing can cost after 365 nightly restarts.
func BenchmarkEveryPairOfAYear(b *testing.B) {
	eras, crossings := daily(rand.New(rand.NewPCG(1, 1)), 365, 86_400_000)
	b.ReportAllocs()
	for b.Loop() {
		o := orderOf(crossings...)
		for _, from := range eras {
			for _, to := range eras {
				o.Floor(from, 5000, to)
			}
		}
	}
}
