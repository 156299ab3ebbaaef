package metadata

import (
	"slices"

	"example.org/entente/internal/model/placement"
)

// Without a partner's present roster, its stores are asked for partitions that they no longer hold. So a full budget
// does not keep out the roster of a map that its stores have named as theirs. Those have a reserve, which no other can spend.

// reserveBudgets is the size of that reserve. It exceeds one budget, since true rosters alone may have filled that.
const reserveBudgets = 2

// namedMaps returns the maps that another network's stores have called begun, settled or in force, lowest first.
func (s *State) namedMaps(network string) (named []placement.ID) {
	for _, e := range s.byKind[kindSettled] {
		word := e.body.(*settled)
		if id, ok := placement.MakeID(max(word.Map, word.Begun), word.Digest); ok && e.Anchor == s.members[network] {
			named = append(named, id)
		}
	}
	for _, stated := range s.statedMaps[network] {
		named = append(named, stated.Map)
	}
	slices.Sort(named)
	return slices.Compact(named)
}

// needsRoster reports whether a document is the first roster of one of another network's namedMaps, and fits the reserve.
func (s *builder) needsRoster(e *entry) bool {
	if e.Kind != kindRoster || e.Anchor == s.home || !s.before.counts(e) {
		return false
	}
	id := e.body.(*layout).m.ID
	named := s.before.namedMaps(e.Anchor.Network)
	if !slices.Contains(named, id) {
		return false
	}
	least := map[placement.ID]int{} // of the rosters of each map, so that padded copies spend nothing
	for _, held := range s.byKind[kindRoster] {
		if of := held.body.(*layout).m.ID; held.Anchor == e.Anchor && (least[of] == 0 || len(held.Document) < least[of]) {
			least[of] = len(held.Document)
		}
	}
	spent := len(e.Document)
	for _, of := range named {
		spent += least[of]
	}
	return least[id] == 0 && spent <= reserveBudgets*s.before.budget(e.rules())
}

// RefusedRosters returns, for each network that is over its budget of rosters, the maps that its
// stores have named and of which no roster is held.
func (s *State) RefusedRosters() map[string][]placement.ID {
	refused := map[string][]placement.ID{}
	for _, network := range s.others {
		if s.over(s.members[network], rankOf(kindRoster)) {
			refused[network] = slices.DeleteFunc(s.namedMaps(network), func(id placement.ID) bool {
				return slices.ContainsFunc(s.rosters[network], func(m *placement.Map) bool { return m.ID == id })
			})
		}
	}
	return refused
}
