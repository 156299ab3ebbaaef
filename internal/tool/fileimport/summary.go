package fileimport

import (
	"fmt"
	"slices"
)

// A Summary counts outcomes, one for each fact of each row.
type Summary struct {
	New       int `json:"new"`
	Changed   int `json:"changed"`
	Gone      int `json:"gone"`
	Restated  int `json:"restated"`
	Confirmed int `json:"confirmed"`
	Doubted   int `json:"doubted"`
	Unchanged int `json:"unchanged"`
	Older     int `json:"older"`
	Held      int `json:"held"`
	Rivalled  int `json:"rivalled,omitempty"`
	Unread    int `json:"unread,omitempty"`
	// Planned counts the facts for which the start of a row that is not yet in force is new, has moved or is called off.
	Planned int `json:"planned,omitempty"`
	// Gaps counts the traces that are left of cells with no reading.
	Gaps int `json:"-"`
	// Moved counts the rows that lie far from where the feed had their ids, or where it had another.
	Moved int `json:"moved,omitempty"`
	// Stranded counts the values that have gone, but that the loader's class is too low to end.
	Stranded int `json:"stranded"`
	// Beyond counts the values that are left standing because the mapping could not have reported them.
	Beyond int `json:"beyond,omitempty"`

	// Late means that the file is a snapshot, and that a newer one has been loaded.
	Late bool `json:"late,omitempty"`
}

// Reports returns how many reports were, or would be, added. Doubts are not among them.
func (s Summary) Reports() int { return s.New + s.Changed + s.Gone + s.Restated }

// sent returns how many reports, doubts and gaps there are.
func (s Summary) sent() int { return s.Reports() + s.Confirmed + s.Doubted + s.Gaps }

// held returns ErrUnordered if any value was held back.
func (s Summary) held() error {
	if s.Held == 0 {
		return nil
	}
	return fmt.Errorf("%w, so %d less cautious values were held back, and %d others reported", ErrUnordered, s.Held, s.Reports())
}

// counters has one for each outcome.
func (s *Summary) counters() [12]*int {
	return [...]*int{&s.New, &s.Changed, &s.Gone, &s.Restated, &s.Confirmed, &s.Doubted, &s.Unchanged, &s.Older, &s.Held, &s.Rivalled, &s.Unread, &s.Gaps}
}

var outcomes = []Outcome{New, Changed, Gone, Restated, Confirmed, Doubted, Unchanged, Older, Held, Rivalled, Unread, Gap}

func (s *Summary) add(t Summary) {
	for i, n := range t.counters() {
		*s.counters()[i] += *n
	}
	s.Stranded, s.Beyond = s.Stranded+t.Stranded, s.Beyond+t.Beyond
}

// count tallies an outcome, and what is sent with it.
func (s *Summary) count(r *Report) {
	if r.stranded {
		s.Stranded++
	}
	if r.beyond {
		s.Beyond++
	}
	if i := slices.Index(outcomes, r.Outcome); i >= 0 {
		*s.counters()[i]++
	}
	for i := range r.more {
		s.count(&r.more[i])
	}
}
