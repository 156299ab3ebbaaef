package homeonly

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// Values are those reported on one fact. The zero value, and nil, have none.
type Values struct{ home, shared []record.Value }

// Add takes in the value of a report.
func (v *Values) Add(value record.Value, homeOnly bool) {
	if homeOnly {
		v.home = append(v.home, value)
	} else {
		v.shared = append(v.shared, value)
	}
}

// Private reports whether a ruling or an echo may have its value from home-only reports
// alone. A value that the treaty does not list may be one of theirs, reworded.
func (v *Values) Private(value record.Value, rule *treaty.Rule) bool {
	return v.private(value, rule, ifSaidAtHome)
}

// PrivateBlindly is Private for a sender who must not learn from the answer what home-only reports say.
func (v *Values) PrivateBlindly(value record.Value, rule *treaty.Rule) bool {
	return v.private(value, rule, always)
}

// A suspicion says when a listed value that no shareable report has is taken to come from a home-only one.
type suspicion int

const (
	ifSaidAtHome suspicion = iota
	always
	never
)

func (v *Values) private(value record.Value, rule *treaty.Rule, suspect suspicion) bool {
	if v == nil || len(v.home) == 0 {
		return false
	}
	ruled := rule.Read(value)
	says := func(said record.Value) bool { return rule.Read(said) == ruled }
	listed := slices.Contains(rule.Hazards, ruled.Value) || slices.Contains(rule.Clear, ruled.Value)
	suspected := suspect == always || suspect == ifSaidAtHome && slices.ContainsFunc(v.home, says)
	return !slices.ContainsFunc(v.shared, says) && (len(v.shared) == 0 || !listed || suspected)
}
