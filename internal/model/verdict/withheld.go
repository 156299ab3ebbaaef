package verdict

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// Withholds reports whether a fact's value at home is more cautious than the one that it has abroad, without the home-only claims.
// A fact that has no value abroad misleads nobody there.
func (p *Policy) Withholds(thing, attribute string, home, abroad record.Value) bool {
	rule := p.Rule(thing, attribute)
	here, there := rule.Read(home), rule.Read(abroad)
	bothUnlisted := here.Sense == treaty.Unlisted && there.Sense == treaty.Unlisted && !here.IsNumber() && !there.IsNumber()
	return rule.Graded() && there.Sense != treaty.NoValue && !bothUnlisted && here.Graver(&there) && !rule.Agrees(&there, &here)
}

// Withhold queues a verdict on a thing for that reason.
func (p *Policy) Withhold(thing string, v *Verdict) {
	if v.Reasons |= ReasonWithheld; v.Rank > 0 {
		return
	}
	best := int8(NoClass)
	for _, in := range v.Inputs {
		if in.Role == RoleSupports {
			best = max(best, in.Class)
		}
	}
	v.Rank = 1 + when(v.Hazard, rankHazard) + when(p.terms.Urgent(record.KindOf(thing)), rankUrgent) + rankClass*uint16(1+best)
	if v.Concern == SafeReading || v.Concern == AllClear {
		v.Concern = Unlisted
	}
}
