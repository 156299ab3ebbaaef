package placement

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/model/record"
)

// A Repair is the only change of map that stores may make without the root: it gives some replicas to other stores
// of the same map. Nodes, addresses, zones and the number of copies stay as the root signed them.
type Repair struct {
	Parent ID `json:"parent"` // the map that it changes
	// Number is above that of the parent, and of every other repair of the same root's map that its author knew of.
	Number int    `json:"number"`
	Moves  []Move `json:"moves"`
}

// A Move gives one replica of a partition to another store.
type Move struct {
	Partition record.Partition `json:"partition"`
	From      string           `json:"from"`
	To        string           `json:"to"`
}

// Check says why a repair is malformed, whatever its parent.
func (r *Repair) Check() error {
	const mostMoves = 2 * record.Partitions // a minority of five replicas
	switch {
	case r.Parent.Version() == 0:
		return errors.New("it names no map")
	case r.Number <= r.Parent.Repair() || r.Number > MaxVersion:
		return fmt.Errorf("its number is %d: want %d to %d", r.Number, r.Parent.Repair()+1, MaxVersion)
	case len(r.Moves) == 0 || len(r.Moves) > mostMoves:
		return fmt.Errorf("it moves %d replicas: want 1 to %d", len(r.Moves), mostMoves)
	}
	return nil
}

// ID returns that of the map which the repair makes.
func (r *Repair) ID() ID {
	h := sha256.New()
	fmt.Fprintln(h, r.Parent)
	for _, move := range r.Moves {
		fmt.Fprintf(h, "%d %q %q\n", move.Partition, move.From, move.To)
	}
	return r.Parent.Root() + wordOf(r.Number, h.Sum(nil))
}

// Apply returns the map that a repair makes of its parent. It refuses one that names a store which the root has not
// put in the map, that puts a replica in the zone of another, or that moves a majority of some partition's replicas.
func (m *Map) Apply(r *Repair) (*Map, error) {
	if err := r.Check(); err != nil {
		return nil, err
	} else if r.Parent != m.ID {
		return nil, fmt.Errorf("it changes map %s, not %s", r.Parent, m.ID)
	}
	next := *m
	next.ID, next.root, next.Parent = r.ID(), m.Root(), m.ID
	for _, move := range r.Moves {
		p := move.Partition
		if !next.Holds(move.From, p) {
			return nil, fmt.Errorf("%.70q has no replica of partition %d to give", move.From, p)
		}
		next.Partitions[p] = slices.DeleteFunc(slices.Clone(next.Partitions[p]), func(name string) bool { return name == move.From })
		if len(next.Partitions[p]) < m.Majority(p) {
			return nil, fmt.Errorf("it moves most replicas of partition %d", p)
		}
	}
	zones := m.Zones()
	for _, move := range r.Moves {
		p := move.Partition
		if m.Holds(move.To, p) || !zones.Admit(next.Partitions[p], move.To) {
			return nil, fmt.Errorf("%.70q is not a store, or its zone has a replica of partition %d", move.To, p)
		}
		next.Partitions[p] = append(next.Partitions[p], move.To)
	}
	return &next, nil
}

// Root returns the root's map from which this one descends, or else this one. Partners know no other.
func (m *Map) Root() *Map {
	if m.root == nil {
		return m
	}
	return m.root
}

// Repaired reports whether stores have made the map, and not the root.
func (m *Map) Repaired() bool { return m.root != nil }

// First reports whether no map came before this one, so that it has nothing to copy.
func (m *Map) First() bool { return m.Version <= 1 && !m.Repaired() }

// Zones gives the zone of each store of a map.
type Zones map[string]string

// Zones returns those of the map's stores.
func (m *Map) Zones() Zones {
	zones := make(Zones, len(m.Stores))
	for _, store := range m.Stores {
		zones[store.Name] = store.Zone
	}
	return zones
}

// Admit reports whether a store of the map can join some replicas without sharing a zone with one.
func (z Zones) Admit(replicas []string, store string) bool {
	zone, known := z[store]
	return known && !slices.ContainsFunc(replicas, func(other string) bool { return other == store || zone != "" && z[other] == zone })
}

// StandIns returns, for each store to which the root's map gives partitions, the stores that now hold all of those,
// itself first if it is one. A partner calls stores by the root's map, and any stand-in can answer such a call.
func (m *Map) StandIns() map[string][]string {
	standIns := map[string][]string{}
	for p, names := range m.Root().Partitions {
		for _, name := range names {
			list, begun := standIns[name]
			if !begun {
				list = append([]string{name}, slices.DeleteFunc(slices.Clone(m.Partitions[p]), func(s string) bool { return s == name })...)
				slices.Reverse(list[1:]) // the newest replica is called by no other name
			}
			standIns[name] = slices.DeleteFunc(list, func(s string) bool { return !m.Holds(s, record.Partition(p)) })
		}
	}
	return standIns
}

// Callable returns the replicas of each partition that a partner's call can reach, under their own names or as StandIns.
func (m *Map) Callable() (callable [record.Partitions][]string) {
	standIns := m.StandIns()
	for p, names := range m.Root().Partitions {
		for _, replica := range m.Partitions[p] {
			if slices.ContainsFunc(names, func(name string) bool { return name == replica || slices.Contains(standIns[name], replica) }) {
				callable[p] = append(callable[p], replica)
			}
		}
	}
	return callable
}
