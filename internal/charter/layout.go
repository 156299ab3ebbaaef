package charter

import (
	"errors"
	"fmt"
	"slices"

	"entente/internal/placement"
	"entente/internal/record"
	"entente/internal/trust"
)

// A layout is a placement.Map as a document spells it. A map document holds all
// of it and stays home; a roster is the names alone, for partners.
type layout struct {
	Version    int              `json:"version"`
	Copies     int              `json:"copies"`
	Stores     []placement.Node `json:"stores"`
	Gateways   []placement.Node `json:"gateways,omitempty"`
	Weights    []int            `json:"weights,omitempty"`
	Partitions [][]int          `json:"partitions"` // places in Stores

	m *placement.Map
}

func (l *layout) check() error {
	l.m = &placement.Map{Version: l.Version, Copies: l.Copies, Stores: l.Stores, Gateways: l.Gateways, Weights: l.Weights}
	if len(l.Partitions) != record.Partitions {
		return fmt.Errorf("it places %d partitions, not %d", len(l.Partitions), record.Partitions)
	}
	for p, stores := range l.Partitions {
		for _, s := range stores {
			if s < 0 || s >= len(l.Stores) {
				return fmt.Errorf("partition %d is on a store that it does not list", p)
			}
			l.m.Partitions[p] = append(l.m.Partitions[p], l.Stores[s].Name)
		}
	}
	for _, n := range slices.Concat(l.Stores, l.Gateways) {
		if err := trust.CheckName(n.Name); err != nil {
			return err
		}
	}
	return l.m.Check()
}

// NewMap returns the two documents that publish a map.
func NewMap(root *trust.Root, m *placement.Map) []Document {
	roster := layout{Version: m.Version, Copies: m.Copies}
	for _, store := range m.Stores {
		roster.Stores = append(roster.Stores, placement.Node{Name: store.Name})
	}
	for _, names := range m.Partitions {
		var places []int
		for _, name := range names {
			places = append(places, slices.Index(roster.Stores, placement.Node{Name: name}))
		}
		roster.Partitions = append(roster.Partitions, places)
	}
	whole := roster
	whole.Stores, whole.Gateways, whole.Weights = m.Stores, m.Gateways, m.Weights
	return []Document{root.Document(kindMap, whole), root.Document(kindRoster, roster)}
}

type settled struct {
	Map int `json:"map"`
}

func (*settled) check() error { return nil }

// NewSettled returns a store's word that every partition has moved to where
// this version of the map puts it.
func NewSettled(id *trust.Identity, mapVersion int) Document {
	return id.Document(kindSettled, settled{mapVersion})
}

// rivalMap refuses a second map of one version: stores may have acted on the first.
func (s *State) rivalMap(e *entry) error {
	l, ok := e.body.(*layout)
	if ok && slices.ContainsFunc(s.byKind[e.Kind], func(o *entry) bool { return o.Anchor == e.Anchor && o.body.(*layout).Version == l.Version }) {
		return errors.New("a different one of the same version is already held")
	}
	return nil
}

type layouts struct {
	maps             map[string]*placement.Map
	previous, latest *placement.Map
}

func (s *State) deriveLayouts() {
	type key struct {
		network string
		version int
	}
	all, done := map[key]*placement.Map{}, map[key]bool{}
	s.layouts = layouts{maps: map[string]*placement.Map{}}
	for _, e := range slices.Concat(s.byKind[kindMap], s.byKind[kindRoster], s.byKind[kindSettled]) {
		if !s.counts(e) || e.Kind == kindRoster && e.Anchor == s.home {
			continue
		}
		switch b := e.body.(type) {
		case *layout:
			all[key{e.Anchor.Network, b.Version}] = b.m
			if e.Anchor == s.home && (s.latest == nil || b.Version > s.latest.Version) {
				s.latest = b.m
			}
		case *settled:
			done[key{e.Anchor.Network, b.Map}] = true
		}
	}
	for network := range s.members {
		done[key{network, 1}] = true // there was nothing to move
		for k := (key{network, 1}); all[k] != nil; k.version++ {
			s.maps[network] = all[k]
			if !done[k] {
				if network == s.Home() {
					s.previous = all[key{network, k.version - 1}]
				}
				break
			}
		}
	}
}

// Map returns a network's newest valid map, or nil if none is known. A map is
// valid once the one before it is settled. A partner's has no addresses.
func (s *State) Map(network string) *placement.Map { return s.maps[network] }

// PreviousMap returns the home map from which partitions are still moving, or
// nil if the newest is settled.
func (s *State) PreviousMap() *placement.Map { return s.previous }

// LatestMap returns the last home map that was signed, which may still be
// waiting for its turn. The next is planned from it.
func (s *State) LatestMap() *placement.Map { return s.latest }
