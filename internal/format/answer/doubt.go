package answer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

const reasonIncompleteSummary = "incomplete-summary"

// A Doubt is what a verdict does not know of, and what queues it: a twin, a link or, if it is on records alone, a summary.
type Doubt struct {
	Twin     Key      `json:"twin,omitzero"`    // that shows more danger
	Summary  bool     `json:"summary,omitzero"` // a partner's summary has reports on the fact, or on the Twin
	Link     string   `json:"link,omitzero"`    // if it comes of a link, how: see LinkNotAgreed
	Awaited  []string `json:"awaited,omitzero"` // the members whose reports suspend the link
	Rank     int      `json:"rank"`
	HomeOnly bool     `json:"home_only,omitzero"` // only twins that rest on home-only reports do
}

// The ways in which a link casts a doubt.
const (
	LinkNotAgreed  = "not-agreed"  // the Twin is a fact of an id that some network says is the same thing
	LinkSplit      = "split"       // only a ruling on ids that are no longer judged as one makes the fact harmless
	LinkByTreaty   = "by-treaty"   // the Twin is a fact of an id that a change of treaty or a revocation may have joined to others
	LinkPart       = "part"        // the Twin is a fact of one of the thing's parts
	LinkWhole      = "whole"       // or of a whole that it is a part of
	LinkSharedPart = "shared-part" // or of another whole of one of its parts
	LinkTooMany    = "too-many"    // the id leads to more than are followed
	LinkUnread     = "unread"      // it leads to one that cannot be read
)

// Reason returns that for which the doubt queues a fact.
func (d Doubt) Reason() string {
	switch {
	case d.Summary:
		return reasonIncompleteSummary
	case d.Link != "":
		return ReasonLink
	}
	return ReasonTwin
}

// A Caution is all of an answer that its doubts depend on, or change.
type Caution struct {
	Value                   record.Value
	Rank                    int
	Hazard, Clear, HomeOnly bool // Clear is so whatever its caveats
}

// Caution returns that of a fact.
func (s *Summary) Caution() Caution {
	return Caution{Value: s.Value, Rank: s.Rank, Hazard: s.Hazard, Clear: s.ClearButForCaveats(), HomeOnly: s.HomeOnly}
}

// Raise returns what the doubt makes of an answer.
func (d Doubt) Raise(c Caution) Caution {
	c.Rank, c.Clear, c.HomeOnly = cmp.Or(c.Rank, d.Rank), false, c.HomeOnly || d.HomeOnly
	return c
}

// Flag queues a fact. One that shows a hazard is spared a doubt that comes of no twin or link.
func (d Doubt) Flag(s *Summary) {
	if s.Hazard && d.Twin == (Key{}) && d.Link == "" {
		return
	}
	if s.Rank == 0 {
		s.Case = s.CaseID().String()
	}
	c := d.Raise(s.Caution())
	s.SetAllClear(c.Clear)
	if s.Rank, s.HomeOnly = c.Rank, c.HomeOnly; !slices.Contains(s.Reasons, d.Reason()) {
		s.Reasons = append(slices.Clip(s.Reasons), d.Reason())
	}
}

// Explain is Flag for a verdict, whose sentence then says why.
func (d Doubt) Explain(v *Verdict) {
	switch d.Flag(&v.Summary); {
	case v.Hazard && d.Summary:
	case d.Summary:
		v.Sentence += " It is queued because a partner's summary has reports on it, whose records have not come."
	case d.Link == LinkNotAgreed && len(d.Awaited) > 0:
		v.Sentence += fmt.Sprintf(" It is queued because its link with %+.200q awaits the signature of %s, and there is more danger if they are one thing.", d.Twin.Thing, strings.Join(d.Awaited, " and "))
	case d.Link == LinkNotAgreed:
		v.Sentence += fmt.Sprintf(" It is queued because %+.200q may be the same thing, and there is more danger if it is.", d.Twin.Thing)
	case d.Link == LinkSplit:
		v.Sentence += " It is queued because its ruling was made on it and another id together, and they are no longer agreed to be one thing."
	case d.Link == LinkByTreaty:
		v.Sentence += fmt.Sprintf(" It is queued because %+.200q was kept apart until a treaty or a revocation, and there is more danger under that id.", d.Twin.Thing)
	case d.Link == LinkPart:
		v.Sentence += fmt.Sprintf(" It is queued because its part %+.200q shows more danger.", d.Twin.Thing)
	case d.Link == LinkWhole:
		v.Sentence += fmt.Sprintf(" It is queued because it is a part of %+.200q, which shows more danger.", d.Twin.Thing)
	case d.Link == LinkSharedPart:
		v.Sentence += fmt.Sprintf(" It is queued because it shares a part with %+.200q, which shows more danger.", d.Twin.Thing)
	case d.Link == LinkTooMany:
		v.Sentence += " It is queued because its links and spellings lead to too many ids to judge."
	case d.Link == LinkUnread:
		v.Sentence += " It is queued because an id that may be the same thing cannot be read."
	default:
		v.Sentence += fmt.Sprintf(" It is queued while %+.200q of %+.200q shows more danger.", d.Twin.Attribute, d.Twin.Thing)
	}
}
