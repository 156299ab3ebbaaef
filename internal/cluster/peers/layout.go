package peers

import (
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// A Layout is the home map in force, and those that partitions are moving from: the last
// that was settled, and then any rivals. Something may have been saved under each.
type Layout struct {
	Now    *placement.Map
	Before []*placement.Map
}

// LayoutOf takes the maps in use, with the one in force last.
func LayoutOf(maps []*placement.Map) Layout {
	if len(maps) == 0 {
		return Layout{Now: &noMap}
	}
	return Layout{maps[len(maps)-1], maps[:len(maps)-1]}
}

var noMap placement.Map

// ID is that of the map in force.
func (l Layout) ID() placement.ID { return l.Now.ID }

// Settled reports whether no partition is moving.
func (l Layout) Settled() bool { return len(l.Before) == 0 }

// Maps returns all the maps, with the one in force last.
func (l Layout) Maps() []*placement.Map { return append(slices.Clip(l.Before), l.Now) }

// Same reports whether two layouts have the same maps, at the same addresses.
func (l Layout) Same(other Layout) bool {
	return l.Now.Addressing() == other.Now.Addressing() &&
		slices.EqualFunc(l.Maps(), other.Maps(), func(a, b *placement.Map) bool { return a.ID == b.ID })
}

// Holders returns a partition's replicas, then the stores that it is leaving.
func (l Layout) Holders(p record.Partition) []string {
	names := l.Now.Replicas(p)
	for _, m := range l.Before {
		for _, name := range m.Replicas(p) {
			if !slices.Contains(names, name) {
				names = append(slices.Clip(names), name)
			}
		}
	}
	return names
}

// Holds reports whether a store is among a partition's Holders.
func (l Layout) Holds(store string, p record.Partition) bool {
	return l.Now.Holds(store, p) || slices.ContainsFunc(l.Before, func(m *placement.Map) bool { return m.Holds(store, p) })
}

// Names reports whether a store is in any of the maps.
func (l Layout) Names(store string) bool {
	return slices.ContainsFunc(l.Maps(), func(m *placement.Map) bool { _, ok := m.Store(store); return ok })
}

// Address returns a store's address, from the map in force if it is there.
func (l Layout) Address(store string) string {
	node, ok := l.Now.Store(store)
	for i := 0; !ok && i < len(l.Before); i++ {
		node, ok = l.Before[i].Store(store)
	}
	return node.Address
}
