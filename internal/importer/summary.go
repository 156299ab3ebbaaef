package importer

import "fmt"

// A Summary counts outcomes, one for each fact of each row.
type Summary struct {
	New       int `json:"new"`
	Changed   int `json:"changed"`
	Gone      int `json:"gone"`
	Restated  int `json:"restated"`
	Unchanged int `json:"unchanged"`
	Older     int `json:"older"`
	Held      int `json:"held"`
	Rivalled  int `json:"rivalled,omitempty"`
	// Stranded counts the values that have gone, but that the loader's class is too low to end.
	Stranded int `json:"stranded"`
	// Beyond counts the values that are left standing because the mapping could not have reported them.
	Beyond int `json:"beyond,omitempty"`

	// Late means that the file is a snapshot, and that a newer one has been loaded.
	Late bool `json:"late,omitempty"`
}

// Reports returns how many observations were, or would be, added.
func (s Summary) Reports() int { return s.New + s.Changed + s.Gone + s.Restated }

// held returns ErrUnordered if any value was held back.
func (s Summary) held() error {
	if s.Held == 0 {
		return nil
	}
	return fmt.Errorf("%w, so %d less cautious values were left out, and %d others reported", ErrUnordered, s.Held, s.Reports())
}

func (s *Summary) add(t Summary) {
	s.New, s.Changed, s.Gone, s.Restated = s.New+t.New, s.Changed+t.Changed, s.Gone+t.Gone, s.Restated+t.Restated
	s.Unchanged, s.Older, s.Held = s.Unchanged+t.Unchanged, s.Older+t.Older, s.Held+t.Held
	s.Stranded, s.Rivalled, s.Beyond = s.Stranded+t.Stranded, s.Rivalled+t.Rivalled, s.Beyond+t.Beyond
}

// count tallies an outcome, and reports whether it is one to send.
func (s *Summary) count(r *Report) bool {
	if r.stranded {
		s.Stranded++
	}
	if r.beyond {
		s.Beyond++
	}
	before := s.Reports()
	switch r.Outcome {
	case New:
		s.New++
	case Changed:
		s.Changed++
	case Gone:
		s.Gone++
	case Restated:
		s.Restated++
	case Unchanged:
		s.Unchanged++
	case Older:
		s.Older++
	case Held:
		s.Held++
	case Rivalled:
		s.Rivalled++
	}
	return s.Reports() > before
}
