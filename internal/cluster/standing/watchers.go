package standing

import (
	"slices"

	"example.org/entente/internal/model/placement"
)

// Watchers returns the stores with which one exchanges marks though they share no partition with it. A map can be made of closed
// groups, and one that is rolled back as a whole would have no witness. They are the nearest in each direction of the map's list.
func Watchers(m *placement.Map, self string, sharers map[string]bool) (names []string) {
	n, at := len(m.Stores), slices.IndexFunc(m.Stores, func(node placement.Node) bool { return node.Name == self })
	if at < 0 {
		return nil
	}
	for _, step := range []int{1, n - 1} {
		for i := (at + step) % n; i != at; i = (i + step) % n {
			// One that holds nothing has probably died, and been replaced.
			if name := m.Stores[i].Name; !sharers[name] && !slices.Contains(names, name) && len(m.Held(name)) > 0 {
				names = append(names, name)
				break
			}
		}
	}
	return names
}
