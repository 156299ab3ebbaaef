package selfrepair

import (
	"math"
	"slices"
	"time"

	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// An Obstacle is why no repair may begin now.
type Obstacle int

// The obstacles, in the order in which they are looked for.
const (
	None Obstacle = iota
	// NoMajority means that some partition has none, and that no more than half of the stores answer. So it is on the minority's side of a cut.
	NoMajority
	// Moving means that partitions are moving already, or that the stores have yet to agree on a map.
	Moving
	// Merging means that a merge is under way, which a change of map would interrupt.
	Merging
)

// A Decision is what follows from one poll.
type Decision struct {
	// Overdue lists the stores that hold partitions, and have been dead for the stated time.
	Overdue  []string
	Obstacle Obstacle
	// Repair is nil if there is an Obstacle, or nothing can be moved.
	Repair *placement.Repair
	// Unplaced counts the overdue stores' replicas that no store can take, for want of a free zone or of room.
	Unplaced int
}

// Decide says what to do about the stores that have been dead for a time. maps are those in use, and the last is in force. It is pure.
func Decide(maps []*placement.Map, reports condition.Reports, after time.Duration) (d Decision) {
	m := maps[len(maps)-1]
	var longest time.Duration
	for store, silence := range reports.Dead(m) {
		if longest = max(longest, silence); silence >= after {
			d.Overdue = append(d.Overdue, store)
		}
	}
	slices.Sort(d.Overdue)
	stopped := record.PartitionsWhere(func(p record.Partition) bool { return !hasMajority(m, reports, p) })
	// A repair cannot settle while some partition is stopped, so the next follows it once the rest have been copied.
	moving := len(maps) > 1 && (len(stopped) == 0 || !m.Repaired() || stillCopying(m, reports, stopped))
	merging, last := false, m.ID.Repair()
	for _, r := range reports {
		moving, merging, last = moving || r.Map != m.ID, merging || r.Merging, max(last, r.LastRepair)
	}
	switch {
	case len(stopped) > 0 && !mostAnswer(m, reports):
		d.Obstacle = NoMajority
	case moving:
		d.Obstacle = Moving
	case merging && longest < 2*after: // a merge over a thin link can last for hours
		d.Obstacle = Merging
	case len(d.Overdue) > 0:
		var moves []placement.Move
		if moves, d.Unplaced = Plan(m, d.Overdue, roomOf(m, reports), stopped...); len(moves) > 0 {
			d.Repair = &placement.Repair{Parent: m.ID, Number: last + 1, Moves: moves}
		}
	}
	return d
}

func hasMajority(m *placement.Map, reports condition.Reports, p record.Partition) bool {
	return len(slices.DeleteFunc(slices.Clone(m.Replicas(p)), func(store string) bool { return !reports.Serves(store, p) })) >= m.Majority(p)
}

func mostAnswer(m *placement.Map, reports condition.Reports) bool {
	answering := slices.DeleteFunc(slices.Clone(m.Stores), func(store placement.Node) bool { return reports[store.Name] == nil })
	return len(answering) >= placement.Majority(len(m.Stores))
}

// stillCopying reports whether a store that can write has yet to copy some partition that is not stopped.
func stillCopying(m *placement.Map, reports condition.Reports, stopped []record.Partition) bool {
	for store, r := range reports {
		for p, state := range r.Unready {
			if state == replica.Copying && !r.Failing && m.Holds(store, p) && !slices.Contains(stopped, p) {
				return true
			}
		}
	}
	return false
}

// roomOf returns how many more replicas each store can take, at their mean size, with a tenth of its disk to spare. If it has
// less already, it gives a tenth of that. A store that is in trouble, or that some other cannot reach, takes none.
func roomOf(m *placement.Map, reports condition.Reports) map[string]int {
	var held, replicas int64
	for _, stores := range m.Partitions {
		for _, store := range stores {
			if reports[store] != nil {
				replicas++
			}
		}
	}
	unreached := map[string]bool{}
	for _, r := range reports {
		held += r.HeldBytes
		for store := range r.Silent {
			unreached[store] = true
		}
	}
	room := map[string]int{}
	for store, r := range reports {
		switch {
		case !r.Sound || r.Failing || len(r.Unready) > 0 || unreached[store]:
		case r.DiskBytes == 0:
			room[store] = math.MaxInt
		default:
			usable := max(r.FreeBytes-r.DiskBytes/10, r.FreeBytes/10)
			room[store] = int(min(usable/(held/max(replicas, 1)+1), record.Partitions))
		}
	}
	return room
}
