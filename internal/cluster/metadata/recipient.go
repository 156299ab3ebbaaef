package metadata

import (
	"bytes"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// Recipients returns the keys that a file for a network is encrypted to: its present
// root, which outlives every machine, and then the stores of its map, unless retired.
// Home's include those that wait for a later map, which may be all that it has after a loss.
func (s *State) Recipients(network string) []trust.PublicKey {
	p, m := s.parties[s.members[network]], s.Map(network)
	if p == nil {
		return nil
	}
	maps := []*placement.Map{m}
	if network == s.Home() {
		maps = append(maps, slices.DeleteFunc(slices.Clone(s.MapsAhead()), func(other *placement.Map) bool { return other.ID <= m.ID })...)
	}
	var stores []trust.PublicKey
	for _, k := range p.nodes {
		names := func(m *placement.Map) bool {
			return m != nil && slices.ContainsFunc(m.Stores, func(n placement.Node) bool { return n.Name == k.Node })
		}
		if k.Role == trust.RoleStore && !k.Retired && slices.ContainsFunc(maps, names) {
			stores = append(stores, k.Key)
		}
	}
	slices.SortFunc(stores, func(a, b trust.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	return append([]trust.PublicKey{p.root}, stores...)
}
