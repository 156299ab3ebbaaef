package peers

import (
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// Index returns a store's place in the map in force, or 0 if it has none.
func (l Layout) Index(store string) int {
	return max(0, slices.IndexFunc(l.Now.Stores, func(n placement.Node) bool { return n.Name == store }))
}

// HasMajority reports whether a majority of a partition's replicas are not believed to be out.
func (t *Table) HasMajority(l Layout, p record.Partition, out GiveUp) bool {
	replicas := l.Now.Replicas(p)
	need := placement.Majority(len(replicas))
	for _, name := range replicas {
		if name == t.Self || !out(t.Get(name)) {
			need--
		}
	}
	return need <= 0
}
