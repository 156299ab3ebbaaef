package rulings

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// The other networks never hear a home-only decision. They must not go on by an all-clear that its author
// has given up, and must not lose a closure or a restriction that the author has not lifted for good.

// findHidden looks for the reports that still count abroad, since only home-only ones have superseded them.
func (s *Service) findHidden(ctx context.Context, f *dossier) error {
	if f.Withdrawn || !slices.ContainsFunc(f.others, isHomeOnly) {
		return nil
	}
	abroad, err := s.Reader.InputsAbroad(ctx, answer.Key{Thing: f.Thing, Attribute: f.Attribute})
	atHome := idSet(idsOf(f.others, true))
	f.hidden = slices.DeleteFunc(abroad, func(in answer.Input) bool { return in.Network != f.network || in.Ruling != nil || atHome[in.ID] })
	return err
}

// withHidden adds to what a ruling weighs each hidden report whose home-only successor it weighs. Its author has seen
// that witness's later word, and the ruling would hold abroad if that word had crossed.
func (f *dossier) withHidden(weighed []answer.Input) []answer.Input {
	all := slices.Clip(weighed)
	for _, old := range f.hidden {
		if len(all) < intake.MaxWeighed && slices.ContainsFunc(weighed, func(in answer.Input) bool {
			return in.HomeOnly && in.Thing == old.Thing && in.Source == old.Source && in.Witness == old.Witness && in.Boot == old.Boot && in.Seq > old.Seq
		}) {
			all = append(all, old)
		}
	}
	return all
}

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

// checkAbroad refuses a home-only decision whose withdrawal would ease what the other networks show, and further than it does itself.
// To leave the earlier ruling with them is no better: it would settle the fact again once the report that reopened it was gone.
func (f *dossier) checkAbroad() error {
	eased := func(from *treaty.Reading) bool { return from.Compare(f.beneath) < 0 && !f.rule.Agrees(from, f.beneath) }
	if !f.rule.Graded() || f.beneath == nil || f.shownAbroad == nil || !eased(f.shownAbroad) || !eased(&f.value) || f.givenUp() == nil {
		return nil
	}
	return refuse(Malformed, "home_only: this ruling would stay at home and take back your earlier one, so other networks would go from "+
		"a contested value to a less cautious one. Share it, or first share a ruling that they may go by, or withdraw your earlier one")
}

// tightens reports whether a ruling is no warning, and the decision is at least as cautious.
func (f *dossier) tightens(ruled treaty.Reading) bool {
	return !ruled.Sense.Warns() && f.value.Compare(&ruled) <= 0
}

// lookAbroad finds the values that the other networks show, if any, with and without those of its author's rulings that a home-only decision tightens.
func (s *Service) lookAbroad(ctx context.Context, f *dossier) (err error) {
	tightened := slices.DeleteFunc(slices.Clone(f.own), func(in answer.Input) bool {
		return in.HomeOnly || in.Value == nil || !f.tightens(f.rule.Read(*in.Value))
	})
	if len(tightened) == 0 || !f.staysHome() {
		return nil
	}
	withdrawal := f.record(part{value: record.Value{Kind: record.Withdrawn}}, f.nextSeq(false), idsOf(tightened, false), 0)
	shown := func() (*treaty.Reading, error) {
		v, err := s.Reader.TrialAbroad(ctx, []record.Record{withdrawal})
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
