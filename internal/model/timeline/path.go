package timeline

import (
	"cmp"
	"sync/atomic"
)

// cone returns the Relation of two different eras by crossings alone. Only those between their own networks count.
func (o *Order) cone(from, to EraKey) *Relation {
	a, b := o.eras[from], o.eras[to]
	if a == nil || b == nil {
		return nil
	}
	return a.cones.get(o, b, func() *Relation {
		switch {
		case len(o.between[from.Network][to.Network]) > 0:
			return o.abridged(a, b)
		case from.Network == to.Network && a.homeFloors()[b.rank] != noPoint:
			return &Relation{knots: []knot{{point: a.homeFloors()[b.rank]}}}
		}
		return nil
	})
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
