package charter

import (
	"bytes"
	"slices"

	"entente/internal/placement"
	"entente/internal/trust"
)

// Recipients returns the keys that a file for a network is encrypted to: its present
// root, which outlives every machine, and then the stores of its map, unless retired.
func (s *State) Recipients(network string) []trust.PublicKey {
	p, m := s.parties[s.members[network]], s.Map(network)
	if p == nil {
		return nil
	}
	var stores []trust.PublicKey
	for _, k := range p.nodes {
		if k.Role == trust.RoleStore && !k.Retired && m != nil && slices.ContainsFunc(m.Stores, func(n placement.Node) bool { return n.Name == k.Node }) {
			stores = append(stores, k.Key)
		}
	}
	slices.SortFunc(stores, func(a, b trust.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	return append([]trust.PublicKey{p.root}, stores...)
}
