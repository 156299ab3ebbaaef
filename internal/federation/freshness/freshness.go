// Package freshness works out what an answer says of other networks: how far its verdicts reflect each.
//
//  1. Before a replica reads, [Meter.Look] gives the [Reach] of the partitions that it is about to read.
//  2. Afterwards, [Meter.Throughout] lowers that to what has held all the while.
//  3. The store that asked joins its replicas' reaches with [Meter.Together].
//  4. [Meter.Label] turns the result into what the reader sees.
//
// Invariants:
//
//   - No step raises a point. An answer claims only what every partition that it used had reached before it was read.
//   - An import point is never shown ahead of the picture point of its era, nor that ahead of the urgent one.
//   - An answer tells of a summary if one stood at any moment of its read.
//   - Every partner is shown, even with no point.
package freshness

import (
	"maps"
	"slices"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
)

// Summaries are those that stand in for other networks' records, as in a summarysync.Holder.
type Summaries interface {
	Origins(yield func(string) bool)
	Look(summarysync.Key, summarysync.Standing) (watermark.Picture, summarysync.Tally)
	Glance(summarysync.Key, summarysync.Standing) (watermark.Picture, summarysync.Tally)
}

// A Meter reads one store's freshness. It has no state of its own.
type Meter struct {
	Summaries Summaries
	// ImportPoint is that of one partition, and ImportPoints gives, for each other network, one that all of some partitions have reached.
	ImportPoint  func(summarysync.Key) summarysync.Standing
	ImportPoints func([]record.Partition) Reach
	Order        func() *timeline.Order
	Partners     func() []string
	// Link returns the state of the link to a partner, and Relayed whether its records come through another network.
	Link    func(partner string) string
	Relayed func(partner string) bool
	// Partial returns the kinds of which this network may lack a partner's reports, whatever its point.
	Partial func(partner string) []string
}

func (m *Meter) line(origin string) watermark.Line {
	return watermark.Line{Order: m.Order(), Origin: origin}
}

// A Reach is how far some partitions have come with each other network.
type Reach struct {
	Imports  map[string]watermark.Point
	Pictures map[string]watermark.Picture `cbor:",omitempty"` // where they may differ from the import points
	Left     map[string]watermark.Point   `cbor:",omitempty"` // see watermark.Course
}

func (r Reach) course(origin string) watermark.Course {
	return watermark.Course{At: r.Imports[origin], Left: r.Left[origin]}
}

// SetCourse sets the import point of an origin, and the last of its era before.
func (r *Reach) SetCourse(origin string, c watermark.Course) {
	if r.Imports[origin] = c.At; c.Left == (watermark.Point{}) {
		delete(r.Left, origin)
	} else if r.Left == nil {
		r.Left = map[string]watermark.Point{origin: c.Left}
	} else {
		r.Left[origin] = c.Left
	}
}

func (r Reach) picture(origin string) watermark.Picture {
	if p, ok := r.Pictures[origin]; ok {
		return p
	}
	return watermark.Imported(r.Imports[origin])
}

// Tallies has the tally of some partitions for each origin.
type Tallies map[string]summarysync.Tally

// Look brings the pictures of some partitions up to date with their summaries, and returns their reach. Pass the tallies to Throughout.
func (m *Meter) Look(parts []record.Partition) (r Reach, tallies Tallies) {
	r = m.ImportPoints(parts)
	r.Pictures, tallies = m.pictures(parts, m.Summaries.Look)
	return r, tallies
}

// Glance labels the reach of some partitions. It never waits, and is for reports that show no verdict.
func (m *Meter) Glance(parts []record.Partition) map[string]answer.Import {
	return m.Label(m.glance(parts))
}

func (m *Meter) glance(parts []record.Partition) Reach {
	r := m.ImportPoints(parts)
	r.Pictures, _ = m.pictures(parts, m.Summaries.Glance)
	return r
}

// A looking is the Look or Glance of Summaries.
type looking func(summarysync.Key, summarysync.Standing) (watermark.Picture, summarysync.Tally)

// pictures says how far the verdicts of some partitions reflect each origin that has ever sent this
// store a summary. Call it after reading their import points: it retires the summaries that those have passed.
func (m *Meter) pictures(parts []record.Partition, look looking) (reached map[string]watermark.Picture, tallies Tallies) {
	for origin := range m.Summaries.Origins {
		if reached == nil {
			reached, tallies = map[string]watermark.Picture{}, Tallies{}
		}
		line := m.line(origin)
		for i, p := range parts {
			key := summarysync.Key{Origin: origin, Partition: p}
			one, tally := look(key, m.ImportPoint(key))
			if tallies[origin] = tallies[origin].Plus(tally); i > 0 {
				one = line.Together(reached[origin], one)
			}
			reached[origin] = one
		}
	}
	return reached, tallies
}

// Throughout lowers the reach with which a read began to what has held until now, and reports whether the read stands.
// It does not if rows were dropped meanwhile, since it may then have seen neither a summary nor its records.
func (m *Meter) Throughout(r *Reach, began Tallies, parts []record.Partition) bool {
	after, ended := m.pictures(parts, m.Summaries.Look)
	stands := true
	for origin, now := range after {
		was, is := began[origin], ended[origin]
		if now.Summary = is.Stood != was.Stood; is.Pointless != was.Pointless {
			now.All, now.Urgent = watermark.Point{}, watermark.Point{}
		}
		stands = stands && is.Dropped == was.Dropped
		after[origin] = m.line(origin).Throughout(r.picture(origin), now)
	}
	r.Pictures = after
	return stands
}

// Reaches reports whether a reach bears out the picture points with which an answer began.
func (m *Meter) Reaches(r Reach, least map[string]watermark.Picture) bool {
	for origin, began := range least {
		if !m.line(origin).Reaches(r.picture(origin), began) {
			return false
		}
	}
	return true
}

// Together returns the reach of two disjoint sets of partitions.
func (m *Meter) Together(a, b Reach) Reach {
	both := Reach{Imports: map[string]watermark.Point{}, Pictures: map[string]watermark.Picture{}}
	for _, origin := range slices.AppendSeq(slices.Collect(maps.Keys(a.Imports)), maps.Keys(b.Imports)) {
		line := m.line(origin)
		both.SetCourse(origin, line.SharedCourse(a.course(origin), b.course(origin)))
		both.Pictures[origin] = line.Together(a.picture(origin), b.picture(origin))
	}
	return both
}
