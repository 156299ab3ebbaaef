package verdict

import "example.org/entente/internal/model/treaty"

// A Concern says how much a verdict tells of danger. It chooses which fact stands for
// a thing on a map.
type Concern uint8

// The concerns, from the least.
const (
	Descriptive Concern = iota // the treaty sees no danger in such a value, as in a name
	Unread                     // an unlisted value of an attribute that the treaty does not name
	SafeReading                // a number short of its hazard, settled and in no queue
	AllClear                   // the least cautious value listed, such as "open", likewise
	Unlisted                   // no value, an unlisted one or a doubtful all-clear, of an attribute that has hazards
	Restricted                 // any other clear value
	Hazardous
)

// concern is that of the value shown, except that only a settled value in no queue is safe.
func (h *evaluation) concern(v *Verdict) Concern {
	rule, shown := h.rule, &h.shown
	switch sure := v.Rank == 0 && v.Status == Settled; {
	case shown.Sense == treaty.Hazard:
		return Hazardous
	case shown.IsNumber() && rule.HazardAt == nil:
		return Descriptive
	case rule.IsListedRestriction(shown):
		return Restricted
	case shown.Sense == treaty.Clear && !sure:
		return Unlisted
	case shown.IsNumber():
		return SafeReading
	case shown.Sense == treaty.Clear:
		return AllClear
	case len(rule.Hazards) == 0 && rule.HazardAt == nil:
		return Descriptive
	case h.terms.Rules[h.attribute] == nil:
		return Unread
	}
	return Unlisted
}
