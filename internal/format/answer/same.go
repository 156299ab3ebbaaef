package answer

// ReasonLink queues a fact while a link to another id leaves it in doubt.
const ReasonLink = "link"

// A Pair is two ids, and what the networks say of them.
type Pair struct {
	Things  [2]string `json:"things"`
	State   string    `json:"state" doc:"agreed: they are judged as one. proposed, disputed or ambiguous: the link only warns. part: one is a part of the other. apart: they are two things."`
	Same    []string  `json:"same,omitempty" doc:"The networks that say that they are one thing."`
	Apart   []string  `json:"apart,omitempty" doc:"The networks that say that they are two."`
	Part    []string  `json:"part,omitempty" doc:"The networks that say that the first is a part of the second."`
	Whole   []string  `json:"whole,omitempty" doc:"The networks that say that the second is a part of the first."`
	Awaited []string  `json:"awaited,omitempty" doc:"The members that have reports under either id, and suspend the link until they sign it."`
}

// Pairs is a page of them, in order of their first ids.
type Pairs struct {
	Pairs []Pair `json:"pairs"`
	Total int64  `json:"total" doc:"Of the pairs that pass the filter, from this page on."`
	Next  string `json:"next,omitempty" doc:"The cursor of the next page. Absent on the last."`
	Freshness
}

// RuledWith is the part of a ruling's citations that names the other ids which were judged as one with its thing.
type RuledWith struct {
	SameAs []string `json:"same_as,omitempty"`
}

// FirstID returns the least of the ids that are agreed to be the fact's thing. The queue knows the fact by that.
func (s *Summary) FirstID() string {
	if len(s.SameAs) == 0 {
		return s.Thing
	}
	return min(s.Thing, s.SameAs[0])
}
