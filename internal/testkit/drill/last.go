package drill

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/testkit/lab"
)

// lastShown is how many of the last stores to finish are named.
const lastShown = 3

// A Finisher is one store's part in a merge. Beside the median store's, it shows whether a late one had more to do, or was only slower.
type Finisher struct {
	Store      string  `json:"store"`
	Seconds    float64 `json:"import_seconds"`
	Partitions int     `json:"partitions"`
	Fetched    int64   `json:"fetched"`     // records that it took from a link itself
	CPUSeconds float64 `json:"cpu_seconds"` // in the whole merge
}

func (f Finisher) String() string {
	return fmt.Sprintf("%s, by %.2f s; it holds %d partitions, fetched %s records, and took %.1f core-seconds", f.Store, f.Seconds, f.Partitions, count(f.Fetched), f.CPUSeconds)
}

// rank notes the median store and the last ones, given each one's processor time.
func (m *merge) rank(cpuSeconds map[string]float64) {
	live := slices.DeleteFunc(m.lab.Select("", lab.Store), m.isDown)
	m.mu.Lock()
	defer m.mu.Unlock()
	var all []Finisher
	for _, n := range live {
		c := m.courses[n.Name]
		if !c.claimed[wholeHistory] {
			return // only the picture was timed
		}
		all = append(all, Finisher{n.Name, c.seconds, c.partitions, c.imported, cpuSeconds[n.Name]})
	}
	slices.SortStableFunc(all, func(a, b Finisher) int { return cmp.Compare(b.Seconds, a.Seconds) })
	m.MedianStore, m.LastStores = &all[len(all)/2], all[:min(len(all)/2, lastShown)]
}

// awaited names the stores that have yet to finish, those with the most to fetch first.
func (m *merge) awaited() string {
	live := slices.DeleteFunc(m.lab.Select("", lab.Store), m.isDown)
	m.mu.Lock()
	defer m.mu.Unlock()
	late := slices.DeleteFunc(live, func(n lab.Node) bool { return m.courses[n.Name].claimed[wholeHistory] })
	if len(late) == 0 {
		return "every store has imported"
	}
	slices.SortStableFunc(late, func(a, b lab.Node) int { return cmp.Compare(m.courses[b.Name].backlog, m.courses[a.Name].backlog) })
	var named []string
	for _, n := range late[:min(len(late), lastShown)] {
		named = append(named, fmt.Sprintf("%s has %s to fetch", n.Name, count(m.courses[n.Name].backlog)))
	}
	return fmt.Sprintf("%d stores have yet to import: %s", len(late), strings.Join(named, ", "))
}

// slowest describes one round of asking stores for their views, and what was still wrong with them, if anything.
func slowest(stores []lab.Node, all []lab.View, wrong error) string {
	order := make([]int, len(all))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(all[b].Took, all[a].Took) })
	text := fmt.Sprintf("half the stores answered in %.2f s", all[order[len(order)/2]].Took.Seconds())
	for _, i := range order[:min(len(order), 2*lastShown)] {
		text += fmt.Sprintf(", %s in %.2f", stores[i].Name, all[i].Took.Seconds())
	}
	if wrong != nil {
		text += "; " + wrong.Error()
	}
	return text
}

// owes reports whether a store knows of records that it has yet to fetch.
func (m *merge) owes(store string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.courses[store].backlog > 0 && !m.courses[store].claimed[wholeHistory]
}

// noteJudged takes the views that end the merge, as soon as the last has come.
func (m *merge) noteJudged(stores []lab.Node, all []lab.View) {
	asked := time.Since(m.linkUp) - slices.MaxFunc(all, func(a, b lab.View) int { return cmp.Compare(a.Took, b.Took) }).Took
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, store := range stores {
		m.courses[store.Name].judgedAt = (asked + all[i].Took).Seconds()
	}
}

// endings returns when the live stores finished each phase that was timed.
func (m *merge) endings() (all []ending) {
	for _, phase := range []string{"urgent things", "picture", "import", "verdicts"} {
		all = append(all, ending{phase, map[string]float64{}})
	}
	live := slices.DeleteFunc(m.lab.Select("", lab.Store), m.isDown)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range live {
		c := m.courses[n.Name]
		for i, at := range slices.Concat(c.claimedAt[:], []float64{c.judgedAt}) {
			all[i].at[n.Name] = at
		}
	}
	if m.Until == "picture" {
		return all[:wholeHistory]
	}
	return all
}
