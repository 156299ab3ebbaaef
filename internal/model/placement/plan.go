package placement

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// Plan places the partitions on want's stores, by its Copies and Weights, and
// returns the map that follows previous (nil for a network's first). A replica
// stays where it was unless its store is gone, its zone holds too many, or
// moving it evens the load. A store that is down gets no new replica that another can take.
func Plan(previous *Map, want Map, down ...string) (*Map, error) {
	byName := func(a, b Node) int { return strings.Compare(a.Name, b.Name) }
	m := &Map{
		Version: 1, Copies: want.Copies, Weights: slices.Clone(want.Weights),
		Stores:   slices.SortedFunc(slices.Values(want.Stores), byName),
		Gateways: slices.SortedFunc(slices.Values(want.Gateways), byName),
	}
	if previous == nil {
		previous = &Map{}
	}
	m.Version, m.Waits = m.Version+previous.Version, previous.Version > 0
	if err := m.checkNodes(); err != nil {
		return nil, err
	}
	pl := newPlanner(m, previous)
	for _, store := range m.Stores {
		pl.down = append(pl.down, slices.Contains(down, store.Name))
	}
	pl.fill()
	for pl.evenReplicas() {
	}
	pl.chooseWriters()
	pl.chooseHeirs()
	for p, stores := range pl.holders {
		for _, s := range stores {
			m.Partitions[p] = append(m.Partitions[p], m.Stores[s].Name)
		}
	}
	m.Identify()
	return m, nil
}

// A planner numbers stores by their place in the map.
type planner struct {
	m       *Map
	copies  int
	perZone int           // the most replicas of one partition in one zone
	zone    []int         // of each store
	load    []int         // of each store: the weight of its replicas
	down    []bool        // of each store
	shared  []map[int]int // for each two stores, the partitions that both hold
	order   []int         // the partitions, heaviest first

	holders, before [record.Partitions][]int
}

func newPlanner(m, previous *Map) *planner {
	pl := &planner{m: m, copies: min(m.Copies, len(m.Stores)), load: make([]int, len(m.Stores))}
	number, zoneSize := map[string]int{}, map[int]int{}
	for s, store := range m.Stores {
		zone := s
		if store.Zone != "" {
			zone = slices.IndexFunc(m.Stores, func(n Node) bool { return n.Zone == store.Zone })
		}
		number[store.Name], pl.zone = s, append(pl.zone, zone)
		pl.shared = append(pl.shared, map[int]int{})
		zoneSize[zone]++
	}
	for room := 0; room < pl.copies; {
		pl.perZone++
		for _, size := range zoneSize {
			if size >= pl.perZone {
				room++
			}
		}
	}
	for p, names := range previous.Partitions {
		pl.order = append(pl.order, p)
		for _, name := range names {
			if s, ok := number[name]; ok {
				pl.before[p] = append(pl.before[p], s)
				if len(pl.holders[p]) < pl.copies && pl.fits(p, s, -1) {
					pl.place(p, s)
				}
			}
		}
	}
	slices.SortStableFunc(pl.order, func(p, q int) int { return pl.weight(q) - pl.weight(p) })
	return pl
}

func (pl *planner) weight(p int) int { return pl.m.Weight(record.Partition(p)) }

// fits reports whether store s may take partition p once store leaving has given it up.
func (pl *planner) fits(p, s, leaving int) bool {
	return !slices.Contains(pl.holders[p], s) && pl.inZone(p, s, leaving) < pl.perZone
}

func (pl *planner) inZone(p, s, leaving int) (n int) {
	for _, h := range pl.holders[p] {
		if h != leaving && pl.zone[h] == pl.zone[s] {
			n++
		}
	}
	return n
}

func (pl *planner) place(p, s int) {
	pl.count(p, s, +1)
	pl.holders[p] = append(pl.holders[p], s)
}

func (pl *planner) remove(p, s int) {
	pl.holders[p] = slices.DeleteFunc(pl.holders[p], func(h int) bool { return h == s })
	pl.count(p, s, -1)
}

func (pl *planner) count(p, s, sign int) {
	pl.load[s] += sign * pl.weight(p)
	for _, h := range pl.holders[p] {
		pl.shared[s][h] += sign
		pl.shared[h][s] += sign
	}
}

// company counts the replicas that a store shares with a partition's other holders. Other things
// being equal, stores keep to few partners: what one writes then reaches the others in few calls and syncs,
// and fewer sets of stores can take a majority of some partition with them.
func (pl *planner) company(p, s, leaving int) (n int) {
	for _, h := range pl.holders[p] {
		if h != leaving {
			n += pl.shared[s][h]
		}
	}
	return n
}

// affinity breaks the remaining ties differently for each partition.
func (pl *planner) affinity(p, s int) uint64 {
	return xxh3.HashStringSeed(pl.m.Stores[s].Name, uint64(p))
}

func (pl *planner) outage(s int) int {
	if pl.down[s] {
		return 1
	}
	return 0
}

func (pl *planner) fill() {
	for _, p := range pl.order {
		for len(pl.holders[p]) < pl.copies {
			best := -1
			for s := range pl.load {
				if pl.fits(p, s, -1) && (best < 0 || cmp.Or(
					pl.inZone(p, s, -1)-pl.inZone(p, best, -1),
					pl.outage(s)-pl.outage(best),
					pl.load[s]-pl.load[best],
					pl.company(p, best, -1)-pl.company(p, s, -1),
					cmp.Compare(pl.affinity(p, s), pl.affinity(p, best))) < 0) {
					best = s
				}
			}
			pl.place(p, best)
		}
	}
}

// evenReplicas makes one move that narrows the gap between two stores, if there
// is one. Each lowers the sum of the squared loads, so the moves come to an end.
func (pl *planner) evenReplicas() bool {
	stores := byLoad(pl.load)
	// A replica that is being copied anyway can be sent elsewhere for nothing.
	for _, freeOnly := range []bool{true, false} {
		for _, from := range slices.Backward(stores) {
			for _, to := range stores {
				gap := pl.load[from] - pl.load[to]
				if gap < 2 {
					break
				} else if pl.down[to] {
					continue
				}
				if p := pl.bestMove(from, to, gap, freeOnly); p >= 0 {
					pl.remove(p, from)
					pl.place(p, to)
					return true
				}
			}
		}
	}
	return false
}

func (pl *planner) bestMove(from, to, gap int, freeOnly bool) int {
	best, bestGain := -1, 0
	for p, holders := range pl.holders {
		gain := pl.weight(p) * (gap - pl.weight(p))
		if gain <= 0 || !slices.Contains(holders, from) || freeOnly && slices.Contains(pl.before[p], from) ||
			slices.Contains(holders, to) || pl.inZone(p, to, from) > pl.inZone(p, from, from) {
			continue
		}
		if best < 0 || cmp.Or(gain-bestGain, pl.kept(p)-pl.kept(best), pl.company(p, to, from)-pl.company(best, to, from), cmp.Compare(pl.affinity(best, to), pl.affinity(p, to))) > 0 {
			best, bestGain = p, gain
		}
	}
	return best
}

// kept counts the replicas of p that have not moved.
func (pl *planner) kept(p int) (n int) {
	for _, s := range pl.holders[p] {
		if slices.Contains(pl.before[p], s) {
			n++
		}
	}
	return n
}

// byLoad returns the stores, lightest first.
func byLoad(load []int) []int {
	stores := make([]int, len(load))
	for s := range stores {
		stores[s] = s
	}
	slices.SortStableFunc(stores, func(a, b int) int { return load[a] - load[b] })
	return stores
}
