package answer

import (
	"fmt"
	"slices"
)

// A Doubt is what a fact's twins hold against it.
type Doubt struct {
	Twin     Key  `json:"twin"` // that shows more danger
	Rank     int  `json:"rank"`
	HomeOnly bool `json:"home_only,omitzero"` // only twins that rest on home-only reports do
}

// Flag queues a fact, unless it shows a hazard itself.
func (d Doubt) Flag(s *Summary) {
	if s.Hazard {
		return
	}
	if s.Rank == 0 {
		s.Rank, s.Case = d.Rank, s.CaseID().String()
	}
	s.Clear, s.Reasons, s.HomeOnly = false, append(slices.Clip(s.Reasons), ReasonTwin), s.HomeOnly || d.HomeOnly
}

// Explain is Flag for a verdict, whose sentence then says why.
func (d Doubt) Explain(v *Verdict) {
	if d.Flag(&v.Summary); !v.Hazard {
		v.Sentence += fmt.Sprintf(" It is queued while %+.200q of %+.200q shows more danger.", d.Twin.Attribute, d.Twin.Thing)
	}
}
