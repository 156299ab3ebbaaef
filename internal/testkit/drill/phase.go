package drill

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Phase says when the stores finished one part of the job, and where their time went.
type Phase struct {
	Name string `json:"name"`
	// In seconds from the start of the storm, or from link-up.
	Half   float64 `json:"half_seconds"`
	Ninety float64 `json:"ninety_seconds"`
	Last   float64 `json:"last_seconds"`
	// Split is of all stores, each from the end of its phase before until it or 90% had finished this one.
	Split     Split  `json:"split"`
	LastStore string `json:"last_store"`
	LastSplit Split  `json:"last_split"` // of that store, until it finished
}

// A Split divides the time of the stores' cores, in core-seconds.
type Split struct {
	Computing float64 `json:"computing"`
	Queued    float64 `json:"waiting_for_a_core"`
	Disk      float64 `json:"disk"`
	Sending   float64 `json:"sending"`                 // idle while the links into its network were full
	Partner   float64 `json:"waiting_for_the_partner"` // idle with records still to fetch
	Others    float64 `json:"waiting_for_others"`      // for clients, or for other stores
}

func (s *Split) parts() [6]*float64 {
	return [...]*float64{&s.Computing, &s.Queued, &s.Disk, &s.Sending, &s.Partner, &s.Others}
}

func (s *Split) add(t Split, share float64) {
	for i, part := range t.parts() {
		*s.parts()[i] += *part * share
	}
}

func (s Split) total() (sum float64) {
	for _, part := range s.parts() {
		sum += *part
	}
	return sum
}

func (s Split) String() string {
	names := [...]string{"computing", "waiting for a core", "on disk", "sending", "waiting for the partner", "waiting for others"}
	var shares []string
	for i, part := range s.parts() {
		if percent := 100 * *part / s.total(); percent >= 0.5 {
			shares = append(shares, fmt.Sprintf("%.0f%% %s", percent, names[i]))
		}
	}
	return fmt.Sprintf("%s, of %.1f core-seconds", strings.Join(shares, ", "), s.total())
}

// A spell is what one store did between two samples.
type spell struct {
	from, to float64 // seconds
	Split
}

func splitBetween(spells []spell, from, to float64) (s Split) {
	for _, p := range spells {
		if overlap := min(to, p.to) - max(from, p.from); overlap > 0 {
			s.add(p.Split, overlap/(p.to-p.from))
		}
	}
	return s
}

// An ending has the second at which each store finished a phase.
type ending struct {
	phase string
	at    map[string]float64
}

// phasesOf sums up phases that follow each other. It leaves out any that no store finished.
func phasesOf(spells map[string][]spell, endings ...ending) (phases []Phase) {
	began := map[string]float64{}
	for _, e := range endings {
		ended := func(store string) float64 { return max(e.at[store], began[store]) }
		stores := slices.SortedFunc(maps.Keys(e.at), func(a, b string) int { return cmp.Or(cmp.Compare(ended(a), ended(b)), cmp.Compare(a, b)) })
		if len(stores) == 0 {
			continue
		}
		by := func(percent int) float64 { return ended(stores[(len(stores)*percent+99)/100-1]) }
		p := Phase{Name: e.phase, Half: by(50), Ninety: by(90), Last: by(100), LastStore: stores[len(stores)-1]}
		p.LastSplit = splitBetween(spells[p.LastStore], began[p.LastStore], p.Last)
		for _, store := range stores {
			p.Split.add(splitBetween(spells[store], began[store], min(ended(store), p.Ninety)), 1)
			began[store] = ended(store)
		}
		phases = append(phases, p)
	}
	return phases
}

func printPhases(phases []Phase, line lineFunc) {
	for _, p := range phases {
		line("phase: "+p.Name, "half the stores by %.2f s, 90%% by %.2f s, the last by %.2f s", p.Half, p.Ninety, p.Last)
		if p.Split.total() > 0 {
			line("  until 90%", "%v", p.Split)
		}
		if p.LastSplit.total() > 0 && p.Last > p.Half {
			line("  the last", "%s: %v", p.LastStore, p.LastSplit)
		}
	}
}
