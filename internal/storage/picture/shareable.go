package picture

import (
	"entente/internal/answer"
	"entente/internal/model/geometry"
)

// Shared reports whether the row rests on no home-only report, for its verdict or its place.
func (r Row) Shared() bool { return r.marks&revealsHome == 0 && r.place.shown == r.place.shared }

// Shareable returns the row as it would be without home-only reports, with its
// thing's shape. It returns false if that row would tell its reader something else:
// another status or value, no need for a decision, or a place outside box.
func (r Row) Shareable(box geometry.Box) (answer.Summary, bool) {
	s := r.Summary()
	if r.marks&revealsHome != 0 {
		b, policy := takeBench(), r.view.edition.policy
		defer benches.GiveBack(b)
		found, err := r.view.read.entry(&b.entry, r.key)
		r.view.read.note(err)
		if b.keepShareable(); !found || len(b.entry.Claims) == 0 {
			return answer.Summary{}, false
		}
		f := b.weigh(policy)
		if f.Status != r.Status() || f.Value != s.Value || (f.Rank > 0) != (s.Rank > 0) {
			return answer.Summary{}, false
		}
		s = b.present(policy, &f, Span{Offset: int(f.inputs)}).Summary
	}
	place := detached(r.place.shared)
	s.Position, s.Geometry, s.HomeOnly = nil, place.Shape, false
	(&choice{place, place}).situate(&s)
	return s, box == nil || box.Touches(place)
}
