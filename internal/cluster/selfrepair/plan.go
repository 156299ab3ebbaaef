package selfrepair

import (
	"cmp"
	"maps"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// Plan returns the moves that give the replicas of some dead stores to others, and how many replicas none can take.
// room says how many more each live store may have. It is pure.
//
// A dead store's replicas are spread over the least loaded stores, unless partners would then reach too few
// replicas of some partition; see placement.Map.Callable. Then one store takes all of them, and stands in for the dead one.
func Plan(m *placement.Map, dead []string, room map[string]int) (moves []placement.Move, unplaced int) {
	pl := planner{m: m, zones: m.Zones(), dead: dead, room: maps.Clone(room)}
	for _, store := range dead {
		best := pl.draft(store, "")
		for _, heir := range pl.lightestFirst(pl.loads()) {
			if best.uncallable == 0 {
				break
			}
			if d := pl.draft(store, heir); cmp.Or(d.unplaced-best.unplaced, d.uncallable-best.uncallable) < 0 {
				best = d
			}
		}
		pl.m, pl.room = best.m, best.room
		moves, unplaced = append(moves, best.moves...), unplaced+best.unplaced
	}
	return moves, unplaced
}

// A planner deals with one dead store after another. m and room show the moves so far.
type planner struct {
	m     *placement.Map
	zones placement.Zones
	dead  []string
	room  map[string]int
}

// A draft is one way to move the replicas of one store, with the map and the room that it leaves.
type draft struct {
	moves    []placement.Move
	m        *placement.Map
	room     map[string]int
	unplaced int
	// uncallable is 0 if partners can reach a live majority of each of those partitions, and so some replica after one more death.
	uncallable int
}

// draft gives the heir, if there is one, what it needs to stand in for every name that the dead store answers to.
func (pl *planner) draft(dead, heir string) draft {
	d := draft{m: pl.m, room: maps.Clone(pl.room)}
	held, load, standIns := pl.heaviestFirst(dead), pl.loads(), pl.m.StandIns()
	for _, p := range held {
		others := slices.DeleteFunc(slices.Clone(pl.m.Replicas(p)), func(store string) bool { return store == dead })
		fits := func(store string) bool { return d.room[store] > 0 && pl.zones.Admit(others, store) }
		inherited := slices.ContainsFunc(pl.m.Root().Replicas(p), func(name string) bool { return slices.Contains(standIns[name], dead) })
		to := heir
		if !inherited || !fits(heir) {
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
	for _, p := range held {
		live := len(slices.DeleteFunc(callable[p], func(store string) bool { return slices.Contains(pl.dead, store) }))
		if d.uncallable += max(d.m.Majority(p)-live, 0); live == 0 {
			d.uncallable += 2 * record.Partitions // worse than any number of partitions that partners still reach
		}
	}
	return d
}

// heaviestFirst returns the partitions that a store holds.
func (pl *planner) heaviestFirst(store string) []record.Partition {
	held := pl.m.Held(store)
	slices.SortStableFunc(held, func(p, q record.Partition) int { return pl.m.Weight(q) - pl.m.Weight(p) })
	return held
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
