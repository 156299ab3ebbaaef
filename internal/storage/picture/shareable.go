package picture

import (
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// Shared reports whether any other network may be shown the row as it is.
func (r Row) Shared() bool { return !r.HomeOnly() && !r.sharing().Guarded }

// HomeOnly reports whether the row rests on a home-only report, for its verdict or its place.
func (r Row) HomeOnly() bool {
	return r.marks&revealsHome != 0 || r.place.shown != r.place.shared || r.memo().Abroad != nil
}

// Passes reports whether the row passes its filter as readers at home see it. Only under Filter.Shareable may it not.
func (r Row) Passes() bool {
	return r.sieve.placed(r.place.shown) && r.sieve.verdictAt(r.listed, r.place.shown)
}

// OnlyLoadedBack reports whether all that is home-only in the row is what an export said of it, and that changes nothing.
func (r Row) OnlyLoadedBack() bool {
	if !r.HomeOnly() || r.place.shown != r.place.shared || r.Doubt() != "" || r.view.memoOf(r.key.Thing).isPooled() {
		return false
	}
	b := takeWorkspace()
	defer workspaces.GiveBack(b)
	_, err := r.view.read.entry(&b.entry, r.key)
	r.view.read.note(err)
	loaded := false
	for i := range b.entry.Claims {
		if c := &b.entry.Claims[i]; c.HomeOnly {
			if loaded = c.Lineage == verdict.Repeat && c.Teller.Boot == record.ImportBoot+answer.ExportFeed; !loaded {
				return false
			}
		}
	}
	if !loaded {
		return false
	}
	_, _, alike := r.WithoutHomeOnly()
	return alike
}

// Shareable is WithoutHomeOnly, but there is no such row of a kind that a sharing rule guards.
func (r Row) Shareable() (s answer.Summary, passes, alike bool) {
	if r.sharing().Guarded {
		return answer.Summary{}, false, false
	}
	return r.WithoutHomeOnly()
}

// ForOthers returns what another network's list has in the place of a row that is not Shared, if it has anything.
// A file lacks no hazard that a partner may be told of. A case is another matter: it may not be one to them.
func (r Row) ForOthers() (s answer.Summary, listed bool) {
	s, passes, alike := r.Shareable()
	if r.ofThing && s.Clear && !r.Clear() {
		s.Qualify(answer.UnsafeThing)
	}
	return s, passes && (alike || s.Hazard && r.sieve.Shareable)
}

// WithoutHomeOnly returns the row as it would be without home-only reports, with its thing's shape.
// It passes if there is such a row, and that passes the filter. It is alike unless
// it would tell its reader something else: another status or value, or another need for a decision.
func (r Row) WithoutHomeOnly() (s answer.Summary, passes, alike bool) {
	s, alike = r.Summary(), true
	shared := r.listed
	if abroad := r.memo().Abroad; abroad != nil {
		if abroad.Summary == nil {
			return answer.Summary{}, false, false
		}
		home := s
		s, shared = abroad.of(r)
		alike = s.Status == home.Status && s.Value == home.Value && ((s.Rank > 0) == (home.Rank > 0) || abroad.Doubted)
	} else if r.marks&revealsHome != 0 {
		b, policy := takeWorkspace(), r.view.edition.policy
		defer workspaces.GiveBack(b)
		found, err := r.view.read.entry(&b.entry, r.key)
		r.view.read.note(err)
		if b.keepShareable(); !found || len(b.entry.Claims) == 0 {
			return answer.Summary{}, false, false
		}
		f := b.weigh(policy.Abroad())
		alike = f.Status == r.Status() && f.Value == s.Value && (f.Rank > 0) == (s.Rank > 0)
		shared = &listed{view: r.view, key: r.key}
		shared.outcome, shared.authorities = f.outcome(), slices.Clone(b.authorities.names)
		s = r.view.read.age(policy, b.present(policy, &f, Span{Offset: int(f.inputs)})).Summary
	}
	place := detached(r.place.shared)
	s.Position, s.Geometry, s.HomeOnly = nil, place.Shape, false
	(&choice{place, place}).situate(&s)
	return s, r.sieve.placed(place) && r.sieve.verdictAt(shared, place), alike
}
