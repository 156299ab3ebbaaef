package freshness

import (
	"cmp"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/watermark"
)

// Label labels a reach for a reader, with an entry for every partner.
func (m *Meter) Label(r Reach) map[string]answer.Import {
	out := map[string]answer.Import{}
	// The replicas that answered may already know of a partner that this store does not.
	for _, partner := range slices.AppendSeq(slices.Clip(m.Partners()), maps.Keys(r.Imports)) {
		at, picture := r.Imports[partner], m.line(partner).InOneEra(r.picture(partner))
		if picture == (watermark.Picture{}) { // its partitions are in unrelated eras, or have no point
			picture = watermark.Imported(at)
		}
		// Each point is lowered by itself, and across a change of era not alike. None is shown ahead of the next.
		picture.All = noLater(picture.All, picture.Urgent)
		at = noLater(at, picture.All)
		shown := answer.Import{
			AsOf: at.Label(), Link: m.Link(partner), Carried: at.Carried, Partial: m.Partial(partner),
			PictureAsOf: picture.All.Label(), UrgentAsOf: picture.Urgent.Label(), Summary: picture.Summary, HistoryToCome: picture.ToCome,
		}
		shown.Relayed = shown.Link == route.Down && m.Relayed(partner)
		shown.Left.Era, shown.Left.MS = r.Left[partner].Era, r.Left[partner].MS
		if shown.AsOf != nil {
			shown.Era = at.Era.Name()
		}
		if shown.UrgentAsOf != nil {
			shown.PictureEra = picture.Urgent.Era.Name()
		}
		out[partner] = shown
	}
	return out
}

// Marked gives a label the partial kinds under which an answer's rows were marked, since a rule may have come meanwhile.
func Marked(imports map[string]answer.Import, partial func(origin string) []string) map[string]answer.Import {
	for origin, shown := range imports {
		shown.Partial = partial(origin)
		imports[origin] = shown
	}
	return imports
}

func noLater(p, bound watermark.Point) watermark.Point {
	if p != (watermark.Point{}) && bound != (watermark.Point{}) && p.Era == bound.Era {
		p.MS = min(p.MS, bound.MS)
	}
	return p
}

// NoLaterThan lowers an answer's points to those of other verdicts on which it also rests, but which it does not show.
func (m *Meter) NoLaterThan(own, others map[string]answer.Import) (map[string]answer.Import, error) {
	r, err := Parse(own)
	bound, errOthers := Parse(others)
	if err = cmp.Or(err, errOthers); err != nil {
		return nil, err
	}
	for origin, shown := range own {
		line, most := m.line(origin), bound.picture(origin)
		picture := line.Together(r.picture(origin), most)
		picture.Summary, picture.ToCome = shown.Summary, shown.HistoryToCome
		both := line.SharedCourse(r.course(origin), watermark.Course{At: most.All, Left: bound.Left[origin]})
		both.At.Carried = shown.Carried || others[origin].Carried
		r.SetCourse(origin, both)
		r.Pictures[origin] = picture
	}
	return Marked(m.Label(r), func(origin string) []string { return own[origin].Partial }), nil
}

// Join labels an answer that shows what two reads found, and so rests on the records and summaries of both.
func (m *Meter) Join(own, others map[string]answer.Import) (map[string]answer.Import, error) {
	a, err := Parse(own)
	b, errOthers := Parse(others)
	if err = cmp.Or(err, errOthers); err != nil {
		return nil, err
	}
	both := m.Label(m.Together(a, b))
	for origin, shown := range both {
		x, y := own[origin], others[origin]
		shown.Carried, shown.Partial = x.Carried || y.Carried, x.Partial
		shown.HistoryToCome = max(x.HistoryToCome, y.HistoryToCome) // both may have read one partition
		both[origin] = shown
	}
	return both, nil
}

// Parse undoes Label.
func Parse(imports map[string]answer.Import) (r Reach, err error) {
	r = Reach{Imports: map[string]watermark.Point{}, Pictures: map[string]watermark.Picture{}}
	for origin, shown := range imports {
		if r.Imports[origin], err = watermark.Parse(shown.AsOf, shown.Era); err == nil && shown.Summary {
			r.Pictures[origin], err = pictureOf(shown)
		}
		if err != nil {
			return Reach{}, err
		}
		r.SetCourse(origin, watermark.Course{At: r.Imports[origin], Left: watermark.Point{Era: shown.Left.Era, MS: shown.Left.MS}})
	}
	return r, nil
}

// pictureOf undoes the labelling of picture points for a reader.
func pictureOf(shown answer.Import) (p watermark.Picture, err error) {
	p.Summary = true // or null points would be taken for the import point
	if p.All, err = watermark.Parse(shown.PictureAsOf, shown.PictureEra); err == nil {
		p.Urgent, err = watermark.Parse(shown.UrgentAsOf, shown.PictureEra)
	}
	return p, err
}
