package store

import (
	"cmp"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// importPoint returns what the standing knows of one partition of an origin.
func (s *Store) importPoint(key summarysync.Key) summarysync.Standing {
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	st := summarysync.Standing{Losses: s.standing.losses[key.Partition]}
	if all := s.standing.Imports[key.Origin]; all != nil {
		st.Imported = all[key.Partition]
	}
	return st
}

func (s *Store) look(key summarysync.Key) watermark.Picture {
	reached, _ := s.summaries.Look(key, s.importPoint(key))
	return reached
}

// A looking is summary.Holder's Look or Glance.
type looking func(summarysync.Key, summarysync.Standing) (_ watermark.Picture, turns int)

// pictures says how far the verdicts of some partitions reflect each origin that has ever sent this
// store a summary. Call it after reading their import points: it retires the summaries that those have passed.
// A read during which turns changes may have seen neither a summary nor its records.
func (s *Store) pictures(parts []record.Partition, look looking) (reached map[string]watermark.Picture, turns int) {
	for origin := range s.summaries.Origins {
		if reached == nil {
			reached = map[string]watermark.Picture{}
		}
		line := s.line(origin)
		for i, p := range parts {
			key := summarysync.Key{Origin: origin, Partition: p}
			one, n := look(key, s.importPoint(key))
			if turns += n; i > 0 {
				one = line.Together(reached[origin], one)
			}
			reached[origin] = one
		}
	}
	return reached, turns
}

// A reach is how far some partitions have come with each other network.
type reach struct {
	Imports  map[string]point
	Pictures map[string]watermark.Picture `cbor:",omitempty"` // where they may differ from the import points
	Left     map[string]point             `cbor:",omitempty"` // see watermark.Course
}

func (r reach) course(origin string) watermark.Course {
	return watermark.Course{At: r.Imports[origin], Left: r.Left[origin]}
}

func (r *reach) setCourse(origin string, c watermark.Course) {
	if r.Imports[origin] = c.At; c.Left == (point{}) {
		delete(r.Left, origin)
	} else if r.Left == nil {
		r.Left = map[string]point{origin: c.Left}
	} else {
		r.Left[origin] = c.Left
	}
}

func (s *Store) reachOf(parts []record.Partition, look looking) (r reach, turns int) {
	r = s.importPoints(parts)
	r.Pictures, turns = s.pictures(parts, look)
	return r, turns
}

func (r reach) picture(origin string) watermark.Picture {
	if p, ok := r.Pictures[origin]; ok {
		return p
	}
	return watermark.Imported(r.Imports[origin])
}

// throughout lowers the reach with which a read began to what has held until now, and reports whether the read stands.
func (s *Store) throughout(r *reach, turns int, parts []record.Partition) bool {
	after, turnsAfter := s.pictures(parts, s.summaries.Look)
	for origin, now := range after {
		after[origin] = s.line(origin).Throughout(r.picture(origin), now)
	}
	r.Pictures = after
	return turns == turnsAfter
}

// reaches reports whether a reach bears out the picture points with which an answer began.
func (s *Store) reaches(r reach, least map[string]watermark.Picture) bool {
	for origin, began := range least {
		if !s.line(origin).Reaches(r.picture(origin), began) {
			return false
		}
	}
	return true
}

// together returns the reach of two disjoint sets of partitions.
func (s *Store) together(a, b reach) reach {
	both := reach{Imports: map[string]point{}, Pictures: map[string]watermark.Picture{}}
	for _, origin := range slices.AppendSeq(slices.Collect(maps.Keys(a.Imports)), maps.Keys(b.Imports)) {
		line := s.line(origin)
		both.setCourse(origin, line.SharedCourse(a.course(origin), b.course(origin)))
		both.Pictures[origin] = line.Together(a.picture(origin), b.picture(origin))
	}
	return both
}

// imports labels a reach for a reader, with an entry for every partner.
func (s *Store) imports(r reach) map[string]Import {
	out := map[string]Import{}
	// The replicas that answered may already know of a partner that this store does not.
	for _, partner := range slices.AppendSeq(slices.Clip(s.Board.State().Partners()), maps.Keys(r.Imports)) {
		at, picture := r.Imports[partner], s.line(partner).InOneEra(r.picture(partner))
		if picture == (watermark.Picture{}) { // its partitions are in unrelated eras, or have no point
			picture = watermark.Imported(at)
		}
		// Each point is lowered by itself, and across a change of era not alike. None is shown ahead of the next.
		picture.All = noLater(picture.All, picture.Urgent)
		at = noLater(at, picture.All)
		shown := Import{
			AsOf: at.Label(), Link: s.Routes.Link(partner), Carried: at.Carried,
			PictureAsOf: picture.All.Label(), UrgentAsOf: picture.Urgent.Label(), Summary: picture.Summary, HistoryToCome: picture.ToCome,
		}
		shown.Relayed = shown.Link == route.Down && s.catalog.IsRelayed(partner)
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

func noLater(p, bound point) point {
	if p != (point{}) && bound != (point{}) && p.Era == bound.Era {
		p.MS = min(p.MS, bound.MS)
	}
	return p
}

// NoLaterThan lowers an answer's points to those of other verdicts on which it also rests.
func (s *Store) NoLaterThan(own, others map[string]Import) (map[string]Import, error) {
	r, err := reachShown(own)
	bound, errOthers := reachShown(others)
	if err = cmp.Or(err, errOthers); err != nil {
		return nil, err
	}
	for origin, shown := range own {
		line, most := s.line(origin), bound.picture(origin)
		picture := line.Together(r.picture(origin), most)
		picture.Summary, picture.ToCome = shown.Summary, shown.HistoryToCome
		both := line.SharedCourse(r.course(origin), watermark.Course{At: most.All, Left: bound.Left[origin]})
		both.At.Carried = shown.Carried || others[origin].Carried
		r.setCourse(origin, both)
		r.Pictures[origin] = picture
	}
	return s.imports(r), nil
}

// reachShown undoes imports.
func reachShown(imports map[string]Import) (r reach, err error) {
	r = reach{Imports: map[string]point{}, Pictures: map[string]watermark.Picture{}}
	for origin, shown := range imports {
		if r.Imports[origin], err = pointOf(shown); err == nil && shown.Summary {
			r.Pictures[origin], err = pictureOf(shown)
		}
		if err != nil {
			return reach{}, err
		}
		r.setCourse(origin, watermark.Course{At: r.Imports[origin], Left: point{Era: shown.Left.Era, MS: shown.Left.MS}})
	}
	return r, nil
}

// pictureOf undoes the labelling of picture points for a reader.
func pictureOf(shown Import) (p watermark.Picture, err error) {
	if p.All, err = watermark.Parse(shown.PictureAsOf, shown.PictureEra); err == nil {
		p.Urgent, err = watermark.Parse(shown.UrgentAsOf, shown.PictureEra)
	}
	return p, err
}
