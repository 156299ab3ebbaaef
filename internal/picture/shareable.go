package picture

import (
	"entente/internal/answer"
	"entente/internal/model/geometry"
)

// Shared reports whether the row rests on no home-only report, for its verdict or its place.
func (r Row) Shared() bool {
	c := r.p.chosen(r.f.thing)
	return r.f.marks&revealsHome == 0 && c.shown == c.shared
}

// Shareable returns the row as it would be without home-only reports, with its
// thing's shape. It returns false if that row would tell its reader something else:
// another status or value, no need for a decision, or a place outside box.
func (r Row) Shareable(box geometry.Box) (answer.Summary, bool) {
	p, s := r.p, r.Summary()
	if r.f.marks&revealsHome != 0 {
		b := p.picture.takeBench()
		defer b.giveBack()
		id, _ := p.findFact(r.f.thing, s.Attribute)
		b.copy(p, id)
		d := b.shareable(b.cases[0])
		f := b.weigh(p.policy, d)
		if d.from == d.to || f.Status != r.Status() || f.Value != s.Value || (f.Rank > 0) != (s.Rank > 0) {
			return answer.Summary{}, false
		}
		s = b.present(p.policy, d, &f, Span{Offset: int(f.inputs)}).Summary
	}
	shared := p.chosen(r.f.thing).shared
	place := p.where(p.sighting(shared))
	s.Position, s.Geometry, s.HomeOnly = nil, place.Shape, false
	p.situate(&s, choice{shared, shared})
	return s, box == nil || box.Touches(place)
}
