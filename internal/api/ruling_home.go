package api

import (
	"cmp"
	"slices"

	"entente/internal/answer"
	"entente/internal/treaty"
)

// The other networks never hear a home-only decision. They must not go on by an all-clear that its author
// has given up, and must not lose a closure or a restriction that the author has not lifted for good.

// givenUp returns the author's shareable records that a home-only decision takes back, or nil if it leaves the last as it is.
func (f *dossier) givenUp() []answer.Input {
	givenUp := slices.DeleteFunc(slices.Clone(f.own), func(in answer.Input) bool {
		return in.HomeOnly || in.Value != nil && !f.mayTakeBack(f.rule.Read(*in.Value))
	})
	last := f.last(false)
	if !slices.ContainsFunc(givenUp, func(in answer.Input) bool {
		return in.Value != nil && (last == nil || in.ID == last.ID) && (f.rule.Read(*in.Value) != f.value || f.Lasts > 0)
	}) {
		return nil
	}
	return givenUp
}

// mayTakeBack reports whether the loss of a ruling opens nothing abroad that the decision does not.
func (f *dossier) mayTakeBack(ruled treaty.Reading) bool {
	switch {
	case !f.rule.Graded() || f.rule.AllClear(ruled.Value) || f.rule.AllClear(f.value.Value) && f.Lasts == 0:
		return true
	case ruled.Sense.Warns() || f.value.Compare(&ruled) > 0:
		return false
	}
	var warier, laxer bool
	for _, in := range f.others {
		if in.HomeOnly || in.Value == nil {
			continue
		} else if f.isCredibleHazard(&in) {
			return true
		}
		order := new(f.rule.Read(*in.Value)).Compare(&ruled)
		warier, laxer = warier || order < 0, laxer || order > 0
	}
	return warier && !laxer
}

// isCredibleHazard reports whether an input is a report that holds, whatever it weighs.
func (f *dossier) isCredibleHazard(in *answer.Input) bool {
	member := f.terms.Member(in.Network)
	if member == nil || !in.Hazard || !isCounted(in) || in.Bulletin != "" {
		return false
	}
	class, mapped := member.Class(in.Level)
	return mapped && class >= f.rule.CredibleClass && int(cmp.Or(in.Confidence, 100)) >= f.terms.CredibleConfidence
}
