package run

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A Sighting is one teller's word, in its reports on one fact, on where the thing
// is. It outlasts the claim that brought it, since most reports give no location. A
// withdrawal is a sighting of nowhere.
type Sighting struct {
	Post
	geometry.Place
	Seq      uint64
	At       int64  // see seenAt
	Arrived  int64  // the label of its stamp's end, if it has a date, which may be from a clock that was set back
	EraZero  int64  // the label at which its era began; zero in a summary, where At is unfolded
	Bulletin string // if that is its lineage
}

// A Post keeps its last shape or withdrawal, and a later point, since a teller's point on its own line
// leaves the line standing. A backdated one also keeps its highest number, in case its clock was set back.
type Post struct {
	Attribute string
	Teller    *record.Teller
	Lineage   verdict.Lineage
	HomeOnly  bool
	Backdated bool // so its sightings go by their times, and not by their numbers
	// Aside says that it takes no part in choosing the best place, and only tells where else the thing may be. One of nowhere says that
	// its witness has spoken after its boot's lower numbers. Any other is from a summary, whose origin found that it may be its witness's newest.
	Aside bool
}

// IsPoint reports whether the sighting is of one point.
func (s *Sighting) IsPoint() bool { return s.Known() && s.Shape == "" }

// LabelMS returns the label of a stamp's end in Unix milliseconds, or zero if it has none.
func LabelMS(s record.Stamp) int64 {
	if s.Latest == record.NoLatest {
		return 0
	}
	return max(0, s.Era.LabelMS(s.Latest))
}

// seenAt estimates, as a label, when a record's thing was seen. That is the end of its stamp, unless it is backdated. A date
// then counts for as far as the stamp allows, and a withdrawal with an age takes only what is surely older.
func seenAt(r *record.Record) int64 {
	var start int64
	if r.Stamp.Bounded() {
		start = LabelMS(record.Stamp{Era: r.Stamp.Era, Latest: r.Stamp.Earliest})
	}
	switch end := LabelMS(r.Stamp); {
	case !record.IsBackdated(r.Confidence):
		return end
	case r.ObservedAt != record.NoReading:
		return min(max(start, time.UnixMicro(r.ObservedAt).UnixMilli()), end)
	case r.Value.Kind == record.Withdrawn:
		return start
	default:
		return end
	}
}

func speaksOfPlace(r *record.Record) bool {
	if record.IsDoubt(r.Confidence) {
		return false
	}
	return r.Value.Kind == record.Withdrawn || r.Extra != nil && r.Extra.Location != ""
}

// leavesPlace reports whether a record is a withdrawal that only says that another boot has replaced its own.
func leavesPlace(r *record.Record) bool {
	return r.Value.Kind == record.Withdrawn && r.Extra != nil && r.Extra.Note == record.ReplacedNote
}

// PlaceIn returns where a record puts its thing, and whether it has a say in that. A withdrawal puts it nowhere.
func PlaceIn(r *record.Record) (place geometry.Place, speaks bool) {
	if speaks = speaksOfPlace(r) && !leavesPlace(r); speaks && r.Value.Kind != record.Withdrawn {
		place = geometry.PlaceOf(r.Extra.Location)
	}
	return place, speaks
}

// appendSighting takes a record that speaksOfPlace. A location that is nowhere says nothing.
func (d *Reducer) appendSighting(all []Sighting, r *record.Record) []Sighting {
	lineage, ref := verdict.LineageOf(r)
	s := Sighting{Post: Post{r.Attribute, r.Teller, lineage, r.HomeOnly, record.IsBackdated(r.Confidence), leavesPlace(r)}, Seq: r.Seq, At: seenAt(r), EraZero: LabelMS(record.Stamp{Era: r.Stamp.Era})}
	if lineage == verdict.Bulletin {
		s.Bulletin = ref
	} else if s.Backdated && r.ObservedAt != record.NoReading {
		s.Arrived = LabelMS(r.Stamp)
	}
	if r.Value.Kind != record.Withdrawn {
		if r.Extra.Location != d.location {
			d.location, d.place = r.Extra.Location, geometry.PlaceOf(r.Extra.Location)
		}
		if s.Place = d.place; !s.Known() {
			return all
		}
	} else if s.Aside || lineage == verdict.FirstHand && r.Extra != nil && r.Extra.Note == record.FollowingNote {
		s.At = 0 // only its number says what it follows
	}
	return append(all, s)
}

// ComparePlaces breaks ties in the same way on every node.
func ComparePlaces(a, b geometry.Place) int {
	return cmp.Or(slices.Compare(a.Point[:], b.Point[:]), cmp.Compare(a.Shape, b.Shape))
}

// PruneSightings leaves, in place, those that each post keeps: together, a point first, and one that is kept for its number last.
func PruneSightings(all []Sighting) []Sighting {
	slices.SortFunc(all, func(a, b Sighting) int {
		if a.Teller != b.Teller {
			// The order is the same in every process, since replicas compare their runs by their bytes.
			if a.Teller.Hash != b.Teller.Hash {
				return cmp.Compare(a.Teller.Hash, b.Teller.Hash)
			}
			return record.CompareTellers(a.Teller, b.Teller)
		}
		// Of two copies the earlier stands, so that a retry does not make a sighting newer.
		return cmp.Or(strings.Compare(a.Attribute, b.Attribute),
			cmp.Compare(a.marks(), b.marks()), cmp.Compare(b.turn(), a.turn()), cmp.Compare(b.Seq, a.Seq), cmp.Compare(bit(a.IsPoint(), 1), bit(b.IsPoint(), 1)),
			cmp.Compare(a.EraZero, b.EraZero), cmp.Compare(a.At, b.At), cmp.Compare(a.Arrived, b.Arrived), ComparePlaces(a.Place, b.Place), strings.Compare(a.Bulletin, b.Bulletin))
	})
	kept := all[:0]
	for from, to := 0, 1; from < len(all); from, to = to, to+1 {
		shape, highest := from, from
		for ; to < len(all) && all[to].Post == all[from].Post; to++ {
			if all[shape].IsPoint() && !all[to].IsPoint() {
				shape = to
			}
			if all[to].Seq > all[highest].Seq {
				highest = to
			}
		}
		lastTold := all[highest]
		if kept = append(kept, all[from]); shape != from {
			kept = append(kept, all[shape])
		}
		if highest != from && highest != shape {
			kept = append(kept, lastTold)
		}
	}
	return kept
}

// turn orders a post's sightings before their numbers do.
func (s *Sighting) turn() int64 { return s.At * int64(bit(s.Backdated, 1)) }

// A post's marks are stored as one byte, with its lineage between these.
const postHomeOnly, postAside, postBackdated = 1, 1 << 6, 1 << 7

func (p *Post) marks() uint8 {
	return uint8(p.Lineage)<<1 | bit(p.HomeOnly, postHomeOnly) | bit(p.Aside, postAside) | bit(p.Backdated, postBackdated)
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
		w.Byte(s.marks())
		w.Word(s.Attribute)
		w.Teller(s.Teller)
		w.Number(s.Seq)
		w.Number(uint64(s.At))
		if w.Number(uint64(s.EraZero)); s.Backdated {
			w.Number(uint64(s.Arrived))
		}
		if w.Place(s.Place); s.Lineage == verdict.Bulletin {
			w.Text(s.Bulletin)
		}
	}
}

// Sightings appends a body of sightings to some.
func (r *Reader) Sightings(all []Sighting) []Sighting {
	for r.More() {
		marks := r.Byte()
		post := Post{r.Word(), r.Teller(), verdict.Lineage(marks % postAside >> 1), marks&postHomeOnly != 0, marks&postBackdated != 0, marks&postAside != 0}
		s := Sighting{Post: post, Seq: r.Number(), At: int64(r.Number()), EraZero: int64(r.Number())}
		if s.Backdated {
			s.Arrived = int64(r.Number())
		}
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
