package verdict

import (
	"example.org/entente/internal/base/version"
	"example.org/entente/internal/model/record"
)

// The made-up rule trusts no report of a spillway.

func RuleAt(clusterVersion int) int {
	if clusterVersion >= version.Newest {
		return RuleVersion
	}
	return RuleVersion - 1
}

func (j *Judge) Decide(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID) Verdict {
	v := j.decideAsBefore(p, thing, attribute, claims, idOf)
	if p.RuleVersion == RuleVersion && record.KindOf(thing) == "spillway" && v.Status == Settled {
		v.Status, v.Rule, v.Rank, v.Reasons = Contested, NoMargin, 1, 1
	}
	return v
}
