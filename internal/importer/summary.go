package importer

// A Summary counts outcomes, one for each fact of each row.
type Summary struct {
	New       int `json:"new"`
	Changed   int `json:"changed"`
	Gone      int `json:"gone"`
	Restated  int `json:"restated"`
	Unchanged int `json:"unchanged"`
	Older     int `json:"older"`
	Stranded  int `json:"stranded"`
	Redated   int `json:"redated"` // of the reports; see Report

	// Late means that the file is a snapshot, and that a newer one has been loaded.
	Late bool `json:"late,omitempty"`
}

// Reports returns how many observations were, or would be, added.
func (s Summary) Reports() int { return s.New + s.Changed + s.Gone + s.Restated }

func (s *Summary) add(t Summary) {
	s.New, s.Changed, s.Gone, s.Restated = s.New+t.New, s.Changed+t.Changed, s.Gone+t.Gone, s.Restated+t.Restated
	s.Unchanged, s.Older, s.Redated = s.Unchanged+t.Unchanged, s.Older+t.Older, s.Redated+t.Redated
	s.Stranded += t.Stranded
}

// count tallies an outcome, and reports whether it is one to send.
func (s *Summary) count(r *Report) bool {
	if r.Redated {
		s.Redated++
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
	case Stranded:
		s.Stranded++
	}
	return s.Reports() > before
}
