package charter

import "entente/internal/verdict"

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
