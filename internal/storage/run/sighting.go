package run

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"entente/internal/model/geometry"
	"entente/internal/record"
	"entente/internal/verdict"
)

// A Sighting is one teller's word, in its reports on one fact, on where the thing
// is. It outlasts the claim that brought it, since most reports give no location. A
// withdrawal is a sighting of nowhere.
type Sighting struct {
	Post
	geometry.Place
	Seq      uint64
	At       int64  // see LabelMS
	Bulletin string // if that is its lineage
}

// A Post keeps at most two sightings: its last shape or withdrawal, and a later
// point, since a teller's point on its own line leaves the line standing.
type Post struct {
	Attribute string
	Teller    *record.Teller
	Lineage   verdict.Lineage
	HomeOnly  bool
}

// IsPoint reports whether the sighting is of one point.
func (s *Sighting) IsPoint() bool { return s.Known() && s.Shape == "" }

// LabelMS returns the label of a stamp's end in Unix milliseconds, or zero if it has none.
func LabelMS(s record.Stamp) int64 {
	if s.Latest == record.NoLatest {
		return 0
	}
	return max(0, s.Era.Label(time.Duration(s.Latest)*record.Tick).UnixMilli())
}

func speaksOfPlace(r *record.Record) bool {
	if r.Value.Kind == record.Withdrawn {
		return r.Extra == nil || r.Extra.Note != record.ReplacedNote
	}
	return r.Extra != nil && r.Extra.Location != ""
}

// appendSighting takes a record that speaksOfPlace. A location that is nowhere says nothing.
func (d *Reducer) appendSighting(all []Sighting, r *record.Record) []Sighting {
	lineage, ref := verdict.LineageOf(r)
	s := Sighting{Post: Post{r.Attribute, r.Teller, lineage, r.HomeOnly}, Seq: r.Seq, At: LabelMS(r.Stamp)}
	if lineage == verdict.Bulletin {
		s.Bulletin = ref
	}
	if r.Value.Kind != record.Withdrawn {
		if r.Extra.Location != d.location {
			d.location, d.place = r.Extra.Location, geometry.PlaceOf(r.Extra.Location)
		}
		if s.Place = d.place; !s.Known() {
			return all
		}
	} else if lineage == verdict.FirstHand && r.Extra != nil && r.Extra.Note == record.FollowingNote {
		s.At = 0 // only its number says what it follows
	}
	return append(all, s)
}

// ComparePlaces breaks ties in the same way on every node.
func ComparePlaces(a, b geometry.Place) int {
	return cmp.Or(slices.Compare(a.Point[:], b.Point[:]), cmp.Compare(a.Shape, b.Shape))
}

// PruneSightings leaves, in place, those that each post keeps: together, and a point first.
func PruneSightings(all []Sighting) []Sighting {
	slices.SortFunc(all, func(a, b Sighting) int {
		if a.Teller != b.Teller {
			return cmp.Compare(a.Teller.Index, b.Teller.Index)
		}
		// Of two copies the earlier stands, so that a retry does not make a sighting newer.
		return cmp.Or(strings.Compare(a.Attribute, b.Attribute), cmp.Compare(a.Lineage, b.Lineage),
			cmp.Compare(bit(a.HomeOnly, 1), bit(b.HomeOnly, 1)), cmp.Compare(b.Seq, a.Seq), cmp.Compare(bit(a.IsPoint(), 1), bit(b.IsPoint(), 1)),
			cmp.Compare(a.At, b.At), ComparePlaces(a.Place, b.Place), strings.Compare(a.Bulletin, b.Bulletin))
	})
	kept := all[:0]
	for _, s := range all {
		if n := len(kept); n == 0 || kept[n-1].Post != s.Post || kept[n-1].IsPoint() && !s.IsPoint() {
			kept = append(kept, s)
		}
	}
	return kept
}

// Place writes a place, which may be nowhere.
func (w *Writer) Place(p geometry.Place) {
	if w.Byte(bit(p.Known(), 1) | bit(p.Shape != "", 2)); p.Known() {
		w.Bits(math.Float64bits(p.Point[0]))
		w.Bits(math.Float64bits(p.Point[1]))
	}
	if p.Shape != "" {
		w.Text(string(p.Shape))
	}
}

// Place reads a place. Returning it would stall a list, which reads millions.
func (r *Reader) Place(p *geometry.Place) {
	parts := r.Byte()
	if p.Point[0], p.Point[1], p.Shape = 0, 0, ""; parts&1 != 0 {
		p.Point[0] = math.Float64frombits(r.Bits())
		p.Point[1] = math.Float64frombits(r.Bits())
	}
	if parts&2 != 0 {
		p.Shape = geometry.Shape(r.Text())
	}
}

// Sightings writes a body of sightings.
func (w *Writer) Sightings(all []Sighting) {
	for i := range all {
		s := &all[i]
		w.Byte(uint8(s.Lineage)<<1 | bit(s.HomeOnly, 1))
		w.Word(s.Attribute)
		w.Teller(s.Teller)
		w.Number(s.Seq)
		w.Number(uint64(s.At))
		if w.Place(s.Place); s.Lineage == verdict.Bulletin {
			w.Text(s.Bulletin)
		}
	}
}

// Sightings appends a body of sightings to some.
func (r *Reader) Sightings(all []Sighting) []Sighting {
	for r.More() {
		marks := r.Byte()
		s := Sighting{Post: Post{r.Word(), r.Teller(), verdict.Lineage(marks >> 1), marks&1 != 0}, Seq: r.Number(), At: int64(r.Number())}
		if r.Place(&s.Place); s.Lineage == verdict.Bulletin {
			s.Bulletin = r.Text()
		}
		if s.Teller == nil {
			r.fail()
			break
		}
		all = append(all, s)
	}
	return all
}
