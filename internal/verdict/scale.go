package verdict

import (
	"entente/internal/record"
	"entente/internal/treaty"
)

// A Scale reads the values of one fact as its verdict does, for those who show or rule on it.
type Scale struct{ rule *treaty.Rule }

// Scale returns the scale of a fact.
func (p *Policy) Scale(thing, attribute string) Scale {
	return Scale{p.Rule(thing, attribute)}
}

// Hazard reports whether a value means danger.
func (s Scale) Hazard(v record.Value) bool { return s.rule.Sense(v) == treaty.Hazard }

// AllClear reports whether a value is the least cautious that the treaty lists, such as "open".
func (s Scale) AllClear(v record.Value) bool {
	n := len(s.rule.Clear)
	return n > 0 && s.rule.Read(v).Value == s.rule.Clear[n-1]
}

// Listed reports whether the treaty lists a value, as a hazard or as clear.
func (s Scale) Listed(v record.Value) bool {
	read := s.rule.Read(v)
	return !read.IsNumber() && (read.Sense == treaty.Hazard || read.Sense == treaty.Clear)
}

// Agrees reports whether x agrees with v.
func (s Scale) Agrees(x, v record.Value) bool {
	return s.rule.Agrees(new(s.rule.Read(x)), new(s.rule.Read(v)))
}

// MoreCautious reports whether a comes before b in the order of caution.
func (s Scale) MoreCautious(a, b record.Value) bool {
	return new(s.rule.Read(a)).Compare(new(s.rule.Read(b))) < 0
}
