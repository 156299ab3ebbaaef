package selfrepair

import (
	"cmp"
	"maps"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// Plan returns the moves that give the replicas of some dead stores to others, and how many replicas none can take.
// room says how many more each live store may have. Partitions that are stopped, for want of a majority, stay where they are. It is pure.
//
// A dead store's replicas are spread over the least loaded stores, unless partners would then reach too few
// replicas of some partition; see placement.Map.Callable. Then one heir takes the whole share that the root's map
// gives to some name, and stands in for that.
func Plan(m *placement.Map, dead []string, room map[string]int, stopped ...record.Partition) (moves []placement.Move, unplaced int) {
	pl := planner{m: m, zones: m.Zones(), dead: dead, room: maps.Clone(room), stopped: record.SetOf(stopped)}
	for _, store := range dead {
		for _, share := range pl.shares(store) {
			best := pl.bestDraft(store, share)
			pl.m, pl.room = best.m, best.room
			moves, unplaced = append(moves, best.moves...), unplaced+best.unplaced
		}
	}
	return moves, unplaced
}

// A planner deals with one dead store after another. m and room show the moves so far.
type planner struct {
	m       *placement.Map
	zones   placement.Zones
	dead    []string
	stopped record.PartitionSet
	room    map[string]int
}

// shares divides a store's partitions. Those of each name for which it stands in stay together, and the rest come last.
func (pl *planner) shares(store string) (shares [][]record.Partition) {
	rest, standIns := pl.m.Held(store), pl.m.StandIns()
	for _, name := range slices.Sorted(maps.Keys(standIns)) {
		if !slices.Contains(standIns[name], store) {
			continue
		}
		share := pl.m.Root().Held(name)
		within := func(p record.Partition) bool { return slices.Contains(share, p) }
		var apart [][]record.Partition
		for _, other := range shares {
			if slices.ContainsFunc(other, within) {
				share = append(share, slices.DeleteFunc(other, within)...)
			} else {
				apart = append(apart, other)
			}
		}
		shares, rest = append(apart, share), slices.DeleteFunc(rest, within)
	}
	return append(shares, rest)
}

func (pl *planner) bestDraft(dead string, share []record.Partition) draft {
	slices.SortStableFunc(share, func(p, q record.Partition) int { return pl.m.Weight(q) - pl.m.Weight(p) })
	best := pl.draft(dead, share, "")
	for _, heir := range pl.lightestFirst(pl.loads()) {
		if best.uncallable == 0 || len(best.moves) == 0 {
			break
		}
		if d := pl.draft(dead, share, heir); cmp.Or(d.unplaced-best.unplaced, d.uncallable-best.uncallable) < 0 {
			best = d
		}
	}
	return best
}

// A draft is one way to move one share, with the map and the room that it leaves.
type draft struct {
	moves    []placement.Move
	m        *placement.Map
	room     map[string]int
	unplaced int
	// uncallable is 0 if partners can reach a live majority of each of those partitions, and so some replica after one more death.
	uncallable int
}

// draft gives the heir, if there is one, all of a share that it can take, and spreads the rest.
func (pl *planner) draft(dead string, share []record.Partition, heir string) draft {
	d, load := draft{m: pl.m, room: maps.Clone(pl.room)}, pl.loads()
	for _, p := range share {
		if pl.stopped[p] {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(pl.m.Replicas(p)), func(store string) bool { return store == dead })
		fits := func(store string) bool { return d.room[store] > 0 && pl.zones.Admit(others, store) }
		to := heir
		if !fits(heir) {
			to = pl.lightest(load, fits)
		}
		if to == "" {
			d.unplaced++
			continue
		}
		d.moves = append(d.moves, placement.Move{Partition: p, From: dead, To: to})
		load[to] += pl.m.Weight(p)
		d.room[to]--
	}
	// Apply refuses only a draft with no move, which leaves the map as it is.
	if next, err := pl.m.Apply(&placement.Repair{Parent: pl.m.ID, Number: pl.m.ID.Repair() + 1, Moves: d.moves}); err == nil {
		d.m = next
	}
	callable := d.m.Callable()
	for _, p := range share {
		live := len(slices.DeleteFunc(callable[p], func(store string) bool { return slices.Contains(pl.dead, store) }))
		if d.uncallable += max(d.m.Majority(p)-live, 0); live == 0 {
			d.uncallable += 2 * record.Partitions // worse than any number of partitions that partners still reach
		}
	}
	return d
}

// loads returns the weight of each store's replicas.
func (pl *planner) loads() map[string]int {
	load := map[string]int{}
	for p, stores := range pl.m.Partitions {
		for _, store := range stores {
			load[store] += pl.m.Weight(record.Partition(p))
		}
	}
	return load
}

// lightest returns the least loaded store that fits, or else "".
func (pl *planner) lightest(load map[string]int, fits func(string) bool) (best string) {
	for _, store := range pl.m.Stores {
		if (best == "" || load[store.Name] < load[best]) && fits(store.Name) {
			best = store.Name
		}
	}
	return best
}

// lightestFirst returns the stores that may take replicas.
func (pl *planner) lightestFirst(load map[string]int) []string {
	return slices.SortedFunc(maps.Keys(pl.room), func(a, b string) int { return cmp.Or(load[a]-load[b], cmp.Compare(a, b)) })
}
