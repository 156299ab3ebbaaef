package selfrepair

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

func TestWhenARepairBegins(t *testing.T) {
	t.Parallel()
	const after, dead, spare = time.Minute, "s000", "s003"
	m := found(t, 6, 3, 3)
	shared := m.Held(dead)[0]
	neighbour := m.Replicas(shared)[(slices.Index(m.Replicas(shared), dead)+1)%3]
	silence := func(d time.Duration) func(condition.Reports) {
		return func(reports condition.Reports) {
			for _, r := range reports {
				r.Silent = map[string]time.Duration{dead: d}
			}
		}
	}
	for name, c := range map[string]struct {
		change            func(condition.Reports)
		obstacle          Obstacle
		repairs, unplaced bool
	}{
		"the time has passed":           {change: func(condition.Reports) {}, repairs: true},
		"it has not":                    {change: silence(after - time.Second)},
		"a neighbour still hears it":    {change: func(r condition.Reports) { r[neighbour].Silent = nil }},
		"a neighbour has restarted":     {change: func(r condition.Reports) { r[neighbour].Silent[dead] = time.Second }, repairs: true},
		"it answers the poll":           {change: func(r condition.Reports) { r[dead] = &condition.Report{Map: m.ID} }},
		"a second replica is away":      {change: func(r condition.Reports) { delete(r, neighbour) }},
		"so are half of the stores":     {change: func(r condition.Reports) { delete(r, neighbour); delete(r, spare) }, obstacle: NoMajority},
		"a second replica cannot write": {change: func(r condition.Reports) { r[neighbour].Failing = true }},
		"a store has another map":       {change: func(r condition.Reports) { r[spare].Map = "" }, obstacle: Moving},
		"a merge is under way":          {change: func(r condition.Reports) { r[spare].Merging = true }, obstacle: Merging},
		"that has lasted as long again": {change: func(r condition.Reports) { r[spare].Merging = true; silence(2 * after)(r) }, repairs: true},
		"the only spare disk is full":   {change: func(r condition.Reports) { r[spare].FreeBytes, r[spare].DiskBytes = 9, 100 }, unplaced: true},
		"the only spare is in doubt":    {change: func(r condition.Reports) { r[spare].Sound = false }, unplaced: true},
		"a second replica of one partition is damaged": {repairs: true, change: func(r condition.Reports) {
			r[neighbour].Unready = map[record.Partition]replica.State{shared: replica.Recovering}
		}},
	} {
		reports := condition.Reports{}
		for i, store := range m.Stores[1:] {
			reports[store.Name] = &condition.Report{Map: m.ID, Sound: true, LastRepair: i}
		}
		silence(after)(reports)
		c.change(reports)
		d := Decide([]*placement.Map{m}, reports, after)
		if d.Obstacle != c.obstacle || (d.Repair != nil) != c.repairs || (d.Unplaced > 0) != c.unplaced {
			t.Errorf("%s: obstacle %d, repair %t, %d unplaced", name, d.Obstacle, d.Repair != nil, d.Unplaced)
		} else if c.repairs && d.Repair.Number != 5 {
			t.Errorf("%s: repair %d does not follow the last that any store knows of", name, d.Repair.Number)
		} else if c.repairs && slices.ContainsFunc(d.Repair.Moves, func(move placement.Move) bool { return move.Partition == shared }) != reports.Serves(neighbour, shared) {
			t.Errorf("%s: partition %d must be repaired just when it has a majority", name, shared)
		}
	}
}
