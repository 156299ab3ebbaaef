package answer

import (
	"fmt"
	"slices"
)

const reasonIncompleteSummary = "incomplete-summary"

// A Doubt is what a verdict does not know of, and what queues it: a twin or, if it is on records alone, a summary.
type Doubt struct {
	Twin     Key  `json:"twin,omitzero"`    // that shows more danger
	Summary  bool `json:"summary,omitzero"` // in place of a twin, a partner's summary has reports on the fact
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
	reason := ReasonTwin
	if d.Summary {
		reason = reasonIncompleteSummary
	}
	s.Clear, s.Reasons, s.HomeOnly = false, append(slices.Clip(s.Reasons), reason), s.HomeOnly || d.HomeOnly
}

// Explain is Flag for a verdict, whose sentence then says why.
func (d Doubt) Explain(v *Verdict) {
	switch d.Flag(&v.Summary); {
	case v.Hazard:
	case d.Summary:
		v.Sentence += " It is queued because a partner's summary has reports on it, whose records have not come."
	default:
		v.Sentence += fmt.Sprintf(" It is queued while %+.200q of %+.200q shows more danger.", d.Twin.Attribute, d.Twin.Thing)
	}
}
