package metadata

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
)

// AddressOf returns the last address of a home store, or "" if no map names it.
func (s *State) AddressOf(store string) string {
	if m := s.LastMapWith(store); m != nil {
		node, _ := m.Store(store)
		return node.Address
	}
	return ""
}

// BeganAtLeftMachine reports whether the life of one of some stores began at a machine that was left in a store's last move, or before.
// It says no if that store has ever come back to an address, since its disk then cannot tell when it arrived.
func (s *State) BeganAtLeftMachine(life frontier.Life, stores []string, moved string) bool {
	if s.Moves() == 0 || slices.ContainsFunc(stores, func(name string) bool { return life.IsAt(s.AddressOf(name)) }) {
		return false
	}
	movesOf := func(name string) (last placement.Addressing, count int) {
		for _, r := range s.LatestMap().Relocations {
			if slices.Contains(r.Nodes, name) {
				last, count = r.After, count+1
			}
		}
		return last, count
	}
	own, count := movesOf(moved)
	return count == len(s.FormerAddresses(moved)) && slices.ContainsFunc(stores, func(name string) bool {
		last, _ := movesOf(name)
		return last == own && slices.ContainsFunc(s.FormerAddresses(name), life.IsAt)
	})
}
