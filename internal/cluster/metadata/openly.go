package metadata

import (
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
)

// OpenlyRevoked returns the names and aliases that one network has revoked and told its partners of.
func (s *State) OpenlyRevoked(network string) (names []string) {
	withheld := map[verdict.Source]bool{}
	for _, source := range s.withheld {
		withheld[source] = true
	}
	for _, source := range s.sorted {
		if source.Network == network && !withheld[source] {
			names = append(names, source.Name)
		}
	}
	return names
}

// StolenKeys returns the keys that a network has retired as stolen, in no order.
func (s *State) StolenKeys(network string) (keys []trust.PublicKey) {
	for _, e := range s.byKind[kindRetirement] {
		if r := e.body.(*retirement); r.Stolen && e.Anchor == s.members[network] {
			keys = append(keys, r.Key)
		}
	}
	return keys
}

// IsStolen reports whether a network has declared one of its keys stolen.
func (s *State) IsStolen(network string, id trust.KeyID) bool {
	key, _ := s.Key(network, id)
	return key.Stolen
}
