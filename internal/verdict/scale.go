package verdict

import (
	"entente/internal/record"
	"entente/internal/treaty"
)

// A Scale reads the values of one fact as its verdict does, for those who show or rule on it.
type Scale struct{ rule *treaty.Rule }

// Scale returns the scale of a fact.
func (p *Policy) Scale(thing, attribute string) Scale {
	return Scale{p.terms.Rule(record.KindOf(thing), attribute)}
}

// Hazard reports whether a value means danger.
func (s Scale) Hazard(v record.Value) bool { return isHazard(s.rule, &v) }

// AllClear reports whether a value is the least cautious that the treaty lists, such as "open".
func (s Scale) AllClear(v record.Value) bool {
	n := len(s.rule.Clear)
	return n > 0 && compareCaution(s.rule, &v, &s.rule.Clear[n-1]) == 0
}

// Listed reports whether the treaty lists a value, as a hazard or as clear.
func (s Scale) Listed(v record.Value) bool {
	tier := cautionOf(s.rule, &v).tier
	return tier == tierHazard || tier == tierClear
}

// Agrees reports whether x agrees with v.
func (s Scale) Agrees(x, v record.Value) bool { return agrees(s.rule, &x, &v) }

// MoreCautious reports whether a comes before b in the order of caution.
func (s Scale) MoreCautious(a, b record.Value) bool { return compareCaution(s.rule, &a, &b) < 0 }
