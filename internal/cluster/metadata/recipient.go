package metadata

import (
	"bytes"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// Recipients returns the keys that a file for a network is encrypted to: its present
// root and any recovery key, which outlive every machine, and then the stores of its map, unless retired.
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
	return slices.Concat([]trust.PublicKey{p.root}, p.recoveryKeys(), stores)
}

// recoveryKeys returns the one that the last rotation names, or none.
func (p *party) recoveryKeys() []trust.PublicKey {
	if n := len(p.rotations); n > 0 {
		if escrow := p.rotations[n-1].body.(*rotation).Escrow; escrow != nil {
			return []trust.PublicKey{escrow.To}
		}
	}
	return nil
}

// RecoveryKeys returns home's recovery key, or none.
func (s *State) RecoveryKeys() []trust.PublicKey { return s.parties[s.home].recoveryKeys() }

// Roots returns home's roots, from the first to the present one.
func (s *State) Roots() []trust.PublicKey {
	roots := []trust.PublicKey{s.home.Key}
	for _, e := range s.parties[s.home].rotations {
		roots = append(roots, e.body.(*rotation).Key)
	}
	return roots
}
