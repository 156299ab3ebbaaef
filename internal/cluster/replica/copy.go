package replica

import (
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
)

// A Copy is a replica's word that it holds all that was saved under the maps before one, and that no more can be.
// It is true of the machines that were the stores under one Addressing.
type Copy struct {
	_     struct{} `cbor:",toarray"`
	Map   placement.ID
	Under placement.Addressing
}

func (c Copy) reaches(m *placement.Map) bool { return m.First() || c.Map >= m.ID }

// covers reports whether the copy can be taken as one for a map of a layout. After a move, it may have been made from machines
// that the stores had left. That does no harm for a settled map, of which every majority has a member that copied from the present ones.
func (c Copy) covers(l peers.Layout, m *placement.Map) bool {
	return c.reaches(m) && (l.Settled() || m == l.Before[0] || c.Under == l.Now.Addressing())
}

// descendsFrom reports whether the copy is for a map whose parents lead back to the first of some maps, with no rival between.
// Whoever made it then knew of that first map.
func (c Copy) descendsFrom(maps []*placement.Map) bool {
	for i := 1; i < len(maps) && maps[i].Parent == maps[i-1].ID; i++ {
		if maps[i].ID == c.Map {
			return true
		}
	}
	return false
}
