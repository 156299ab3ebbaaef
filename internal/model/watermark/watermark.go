// Package watermark says how far another network's reports have been taken in. It is pure.
//
// There are two marks. An import point says that the records are held. A picture point
// says only that the verdicts reflect them, which a summary can bring about far sooner.
package watermark

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// A Point is an instant on an origin's timeline. It speaks of every shareable
// record that the origin saved before then. The zero Point says nothing.
type Point struct {
	_   struct{} `cbor:",toarray"`
	Era record.Era
	MS  int64
	// Carried means that the point came in an archive, and so with no crossing.
	Carried bool
}

// Label returns the point as readers see it, or nil. It never says more than the
// point, though a partner may give one that no Duration holds.
func (p Point) Label() *time.Time {
	const mostMS = int64(math.MaxInt64 / time.Millisecond)
	if p == (Point{}) || p.MS < -mostMS {
		return nil
	}
	return new(p.Era.Label(time.Duration(min(p.MS, mostMS)) * time.Millisecond))
}

// Parse undoes Label, given the name of the era.
func Parse(label *time.Time, era string) (Point, error) {
	if label == nil {
		return Point{}, nil
	}
	n, err := strconv.ParseUint(era, 10, 64)
	return Point{Era: record.Era(n), MS: label.Sub(record.Era(n).Label(0)).Milliseconds()}, err
}

// A Line compares the points of one origin, by the crossings between its eras.
type Line struct {
	Order  *timeline.Order
	Origin string
}

// within returns the least that another era can have read at p.
func (l Line) within(p Point, era record.Era) (ms int64, related bool) {
	return l.Order.Floor(timeline.EraKey{Network: l.Origin, Era: p.Era}, p.MS, timeline.EraKey{Network: l.Origin, Era: era})
}

// Covers reports whether a is provably no earlier than b, and so says all that b does.
func (l Line) Covers(a, b Point) bool {
	switch {
	case a == Point{} || b == Point{}:
		return b == Point{}
	case a.Era == b.Era:
		return a.MS >= b.MS
	}
	ms, related := l.within(a, b.Era)
	return related && ms >= b.MS
}

// Shared returns a point that both a and b cover. Between eras that no crossing
// relates, that is the zero point.
func (l Line) Shared(a, b Point) Point {
	if l.Covers(b, a) {
		return a
	}
	if l.Covers(a, b) {
		return b
	}
	if a.Era > b.Era {
		a, b = b, a
	}
	for _, pair := range [][2]Point{{a, b}, {b, a}} {
		kept, other := pair[0], pair[1]
		if ms, related := l.within(other, kept.Era); related {
			kept.MS = min(kept.MS, ms)
			return kept
		}
	}
	return Point{}
}

// A Course is a point, and the last that was reached in the era before it, if any.
type Course struct{ At, Left Point }

// SharedCourse is Shared for courses. While only some partitions have come to an era
// that no crossing relates to the last, it gives the point that they had all reached in that.
func (l Line) SharedCourse(a, b Course) Course {
	if a == b {
		return a
	}
	both := Course{l.Shared(a.At, b.At), l.Shared(a.Left, b.Left)}
	if both.At == (Point{}) && a.At != (Point{}) && b.At != (Point{}) {
		both.At = cmp.Or(l.Shared(a.At, b.Left), l.Shared(a.Left, b.At), both.Left)
	}
	return both
}

// A Picture says how far the verdicts of some partitions reflect an origin.
type Picture struct {
	_      struct{} `cbor:",toarray"`
	All    Point
	Urgent Point // for the kinds of thing that the treaty calls urgent
	// Summary means that the origin's summary stands in for some of its records.
	Summary bool
	ToCome  int64 // how many of those are not yet held
}

// InOneEra returns no more than a picture says, with both its points in the era of the urgent one.
func (l Line) InOneEra(p Picture) Picture {
	if p.Urgent == (Point{}) {
		p.Urgent = p.All
	} else if p.All != (Point{}) && p.All.Era != p.Urgent.Era {
		ms, related := l.within(p.All, p.Urgent.Era)
		if p.All = (Point{}); related {
			p.All = Point{Era: p.Urgent.Era, MS: min(ms, p.Urgent.MS)}
		}
	}
	return p
}

// Imported returns the picture that an import point gives by itself.
func Imported(at Point) Picture { return Picture{All: at, Urgent: at} }

// Together returns the picture of two disjoint sets of partitions.
func (l Line) Together(a, b Picture) Picture {
	return Picture{All: l.Shared(a.All, b.All), Urgent: l.Shared(a.Urgent, b.Urgent), Summary: a.Summary || b.Summary, ToCome: a.ToCome + b.ToCome}
}

// Throughout returns what can be said of a read that began with one picture and ended with another.
func (l Line) Throughout(before, after Picture) Picture {
	both := l.Together(before, after)
	both.ToCome = after.ToCome
	return both
}

// Reaches reports whether a says all that b does.
func (l Line) Reaches(a, b Picture) bool {
	return l.Covers(a.All, b.All) && l.Covers(a.Urgent, b.Urgent)
}
