package api

import (
	"context"
	"slices"

	"entente/internal/answer"
	"entente/internal/record"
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
	case !f.rule.Graded() || f.rule.AllClear(f.value.Value) && f.Lasts == 0:
		return true
	case f.beneath == nil:
		return f.rule.AllClear(ruled.Value)
	}
	// A report that is too weak to stand alone may show only because it has reopened the ruling.
	reopened := f.shownAbroad != nil && f.shownAbroad.Compare(f.beneath) < 0
	return f.tightens(ruled) && f.beneath.Compare(&ruled) < 0 || f.rule.AllClear(ruled.Value) && !reopened
}

// tightens reports whether a ruling is no warning, and the decision is at least as cautious.
func (f *dossier) tightens(ruled treaty.Reading) bool {
	return !ruled.Sense.Warns() && f.value.Compare(&ruled) <= 0
}

// lookAbroad finds the values that the other networks show, if any, with and without those of its author's rulings that a home-only decision tightens.
func (s *Server) lookAbroad(ctx context.Context, f *dossier) (err error) {
	tightened := slices.DeleteFunc(slices.Clone(f.own), func(in answer.Input) bool {
		return in.HomeOnly || in.Value == nil || !f.tightens(f.rule.Read(*in.Value))
	})
	if len(tightened) == 0 || !f.staysHome() {
		return nil
	}
	withdrawal := f.record(part{value: record.Value{Kind: record.Withdrawn}}, f.nextSeq(false), idsOf(tightened, false), 0)
	shown := func() (*treaty.Reading, error) {
		v, err := s.reader.TrialAbroad(ctx, []record.Record{withdrawal})
		if v.Status == "" || v.Value.Kind == record.Withdrawn {
			return nil, err
		}
		return new(f.rule.Read(v.Value)), err
	}
	if f.beneath, err = shown(); err != nil {
		return err
	}
	withdrawal.HomeOnly = true // so the trial leaves it out
	f.shownAbroad, err = shown()
	return err
}
