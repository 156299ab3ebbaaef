package placement

import "slices"

// An Addressing is a digest of the moves to new addresses that a store knows of. It is 0 before any.
//
// The machine that a store has left keeps its name and key. So two majorities of one partition's
// stores are sure to share a machine only if both were called under the same Addressing.
type Addressing uint64

// A Relocation is one of those moves.
type Relocation struct {
	Nodes []string   // whose addresses it changed
	Empty []string   // the stores that it says have left their disks behind
	After Addressing // of it and all before it
}

// Addressing returns the one that gave the map's nodes their addresses.
func (m *Map) Addressing() Addressing {
	if len(m.Relocations) == 0 {
		return 0
	}
	return m.Relocations[len(m.Relocations)-1].After
}

// Knows reports whether the map's addresses reflect every move of an Addressing, as far as it can tell.
func (m *Map) Knows(a Addressing) bool { return a == 0 || m.relocationsUpTo(a) > 0 }

// Precedes reports whether the nodes had left one Addressing by the time of another, as far as the map can tell.
func (m *Map) Precedes(a, b Addressing) bool {
	return m.Knows(a) && m.relocationsUpTo(a) < m.relocationsUpTo(b)
}

// MovedSince reports whether a node may have had another address under an Addressing, or at any time after it.
func (m *Map) MovedSince(a Addressing, node string) bool {
	return slices.ContainsFunc(m.Relocations[m.relocationsUpTo(a):], func(r Relocation) bool { return slices.Contains(r.Nodes, node) })
}

// MovedEmptySince reports whether each move of a store since an Addressing was said to be onto an empty disk.
func (m *Map) MovedEmptySince(a Addressing, store string) bool {
	return !slices.ContainsFunc(m.Relocations[m.relocationsUpTo(a):], func(r Relocation) bool {
		return slices.Contains(r.Nodes, store) && !slices.Contains(r.Empty, store)
	})
}

func (m *Map) relocationsUpTo(a Addressing) int {
	return slices.IndexFunc(m.Relocations, func(r Relocation) bool { return r.After == a }) + 1
}
