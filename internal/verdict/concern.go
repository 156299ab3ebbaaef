package verdict

import (
	"entente/internal/record"
	"entente/internal/treaty"
)

// A Concern says how much a value tells of danger. It chooses which fact stands for
// a thing on a map, and changes no verdict.
type Concern uint8

// The concerns, from the least.
const (
	Descriptive Concern = iota // the treaty sees no danger in such a value, as in a name
	Unread                     // an unlisted value of an attribute that the treaty does not name
	SafeReading                // a number short of its hazard
	AllClear                   // the least cautious value listed, such as "open"
	Unlisted                   // no value, or an unlisted one, of an attribute that has hazards
	Restricted                 // any other clear value
	Hazardous
)

// Concern returns the concern of a value of a fact.
func (p *Policy) Concern(thing, attribute string, v record.Value) Concern {
	rule := p.Rule(thing, attribute)
	switch read := rule.Read(v); {
	case read.Sense == treaty.Hazard:
		return Hazardous
	case read.IsNumber() && rule.HazardAt != nil:
		return SafeReading
	case read.IsNumber():
		return Descriptive
	case read.Sense == treaty.Clear && read.Value == rule.Clear[len(rule.Clear)-1]:
		return AllClear
	case read.Sense == treaty.Clear:
		return Restricted
	case len(rule.Hazards) == 0 && rule.HazardAt == nil:
		return Descriptive
	case p.terms.Rules[attribute] == nil:
		return Unread
	}
	return Unlisted
}
