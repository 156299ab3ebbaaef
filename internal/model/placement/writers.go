package placement

import (
	"cmp"
	"slices"
)

// chooseWriters puts each partition's preferred writer first. A writer that
// still holds its partition keeps it, unless handing it on evens the load.
func (pl *planner) chooseWriters() {
	written := make([]int, len(pl.load))
	for p, holders := range pl.holders {
		written[holders[0]] += pl.weight(p)
	}
	for slices.ContainsFunc(pl.heaviestFirst(written), func(s int) bool { return pl.relieve(s, written) }) {
	}
}

// chooseHeirs orders each partition's other replicas, so that they share a writer's work evenly while it is out.
func (pl *planner) chooseHeirs() {
	inherited := map[[2]int]int{}
	for _, p := range pl.order {
		writer, others := pl.holders[p][0], pl.holders[p][1:]
		slices.SortFunc(others, func(a, b int) int { return cmp.Or(inherited[[2]int{writer, a}]-inherited[[2]int{writer, b}], a-b) })
		if len(others) > 0 {
			inherited[[2]int{writer, others[0]}] += pl.weight(p)
		}
	}
}

func (pl *planner) heaviestFirst(load []int) []int {
	stores := byLoad(load)
	slices.Reverse(stores)
	return stores
}

// relieve hands one of from's partitions to a less busy writer. When stores
// hold few partitions each, no neighbour may be less busy, so it searches
// through stores that can pass on a partition of the same weight.
func (pl *planner) relieve(from int, written []int) bool {
	type step struct{ store, partition, previous int }
	path := []step{{from, -1, -1}}
	seen := map[[2]int]bool{} // store and weight
	for i := 0; i < len(path); i++ {
		at := path[i]
		for _, p := range pl.order {
			w := pl.weight(p)
			if pl.holders[p][0] != at.store || i > 0 && w != pl.weight(at.partition) {
				continue
			}
			for _, to := range pl.holders[p][1:] {
				if to == from || seen[[2]int{to, w}] {
					continue
				}
				seen[[2]int{to, w}] = true
				path = append(path, step{to, p, i})
				if written[from]-written[to] > w {
					for s := path[len(path)-1]; s.previous >= 0; s = path[s.previous] {
						holders := pl.holders[s.partition]
						j := slices.Index(holders, s.store)
						holders[0], holders[j] = holders[j], holders[0]
					}
					written[from] -= w
					written[to] += w
					return true
				}
			}
		}
	}
	return false
}
