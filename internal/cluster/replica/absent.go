package replica

import (
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
)

// A copy rests on a majority of each earlier map. If that needs a replica whose disk may have gone back to a snapshot, what that has
// forgotten may be only on a store that has not been heard. The map in force no longer asks the same stores, so no read would notice.

// Unheard returns the stores that may alone hold, or have held, what a copy from the present sources would lack, if those sources are enough for one.
func (s *Set) Unheard(l peers.Layout, own Own, p record.Partition, gone Gone) (names []string) {
	e := s.evidenceWith(own, l, p)
	if !e.coversEarlierMaps(gone) {
		return nil
	}
	maps, _ := e.uncovered()
	for _, m := range maps[:len(maps)-1] {
		var silent []string
		replicas, sure, restarted := m.Replicas(p), 0, false
		for _, name := range replicas {
			switch source, heard := e.sources[name]; {
			case !heard, source.Emptied:
				silent = append(silent, name)
			case source.Recovering:
			case source.Unconfirmed:
				restarted = true
			default:
				sure++
			}
		}
		if restarted && len(replicas)-sure >= m.Majority(p) && !sameStores(replicas, l.Now.Replicas(p)) {
			names = append(names, silent...)
		}
	}
	return names
}

func sameStores(a, b []string) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(name string) bool { return !slices.Contains(b, name) })
}
