package standing

import (
	"cmp"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// Line returns the line on which an origin's points are compared.
func (st *Standing) Line(origin string) watermark.Line {
	return watermark.Line{Order: st.Order(), Origin: origin}
}

func (st *Standing) covers(origin string, a, b watermark.Point) bool {
	return st.Line(origin).Covers(a, b)
}

// Later reports whether a should replace b. Both are true, so this may guess.
func (st *Standing) Later(origin string, a, b watermark.Point) bool {
	return !st.covers(origin, b, a) && (st.covers(origin, a, b) || st.successionOf(origin).follows(a.Era, b.Era))
}

// Advance moves a partition's import point, unless its holdings have been put in
// doubt since the point was earned. A fresh point has just come from the origin,
// so it replaces one of any other era.
func (st *Standing) Advance(origin string, p record.Partition, losses int, to watermark.Point, fresh bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.losses[p] != losses || to == (watermark.Point{}) {
		return
	}
	st.successionOf(origin).hear(to, fresh)
	if st.Imports[origin] == nil {
		st.Imports[origin] = new([record.Partitions]watermark.Point)
	}
	at := &st.Imports[origin][p]
	if fresh && at.Era != to.Era || st.Later(origin, to, *at) {
		if at.Era != to.Era && *at != (watermark.Point{}) {
			if !st.successionOf(origin).leave(*at, p, losses, st.Board.State().Limits(origin).MostEras()) {
				return
			}
			st.Left[origin] = cmp.Or(st.Left[origin], new([record.Partitions]watermark.Point))
			if left := &st.Left[origin][p]; *left == (watermark.Point{}) || st.allHaveBeenIn(origin, at.Era) {
				*left = *at
			}
		}
		*at, st.dirty = to, true
	}
}

// AdoptLeft gives a partition that began in its present era the point at which a peer, whose records it now holds, left the era before.
func (st *Standing) AdoptLeft(origin string, p record.Partition, losses int, peers watermark.Course) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if own := st.course(origin, p); st.losses[p] == losses && own.At.Era == peers.At.Era && own.Left == (watermark.Point{}) && peers.Left != (watermark.Point{}) {
		st.Left[origin] = cmp.Or(st.Left[origin], new([record.Partitions]watermark.Point))
		st.Left[origin][p], st.dirty = peers.Left, true
	}
}

// Gains returns the places, among some partitions, of those for which a peer's points of an origin may be worth an Advance or an AdoptLeft.
func (st *Standing) Gains(origin string, parts []record.Partition, at, left []watermark.Point) (places []int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	su, ownAt, ownLeft := st.successionOf(origin), st.Imports[origin], st.Left[origin]
	var heard watermark.Point
	for i, p := range parts {
		if at[i].Era != heard.Era || at[i].MS > heard.MS {
			heard = at[i]
			su.hear(heard, false)
		}
		own := courseOf(ownAt, ownLeft, p)
		covered := own.At == at[i] || own.At.Era == at[i].Era && own.At.MS > at[i].MS
		if !covered || own.Left == (watermark.Point{}) && i < len(left) && left[i] != own.Left {
			places = append(places, i)
		}
	}
	return places
}

// allHaveBeenIn reports whether an era is one on which every partition that has a point can fall back. It needs the lock.
func (st *Standing) allHaveBeenIn(origin string, era record.Era) bool {
	return !slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool {
		c := st.course(origin, p)
		return c.At != (watermark.Point{}) && c.At.Era != era && c.Left.Era != era
	})
}

// course needs the lock.
func (st *Standing) course(origin string, p record.Partition) watermark.Course {
	return courseOf(st.Imports[origin], st.Left[origin], p)
}

func courseOf(at, left *[record.Partitions]watermark.Point, p record.Partition) (c watermark.Course) {
	if at != nil {
		c.At = at[p]
	}
	if left != nil {
		c.Left = left[p]
	}
	return c
}

// Points holds, by origin, one for each of some partitions. Those that one watch follows share theirs.
type Points map[string]wire.Repeats[watermark.Point]

// Report returns what a peer is told of some replicas in a round of repair.
func (st *Standing) Report(parts []record.Partition) (copied []replica.Copy, imports, left Points) {
	st.mu.Lock()
	defer st.mu.Unlock()
	copied = make([]replica.Copy, len(parts))
	for i, p := range parts {
		copied[i] = st.replicas.Durable().Copy(p)
	}
	return copied, pointsOf(st.Imports, parts), pointsOf(st.Left, parts)
}

func pointsOf(all map[string]*[record.Partitions]watermark.Point, parts []record.Partition) Points {
	some := Points{}
	for origin, points := range all {
		list := make([]watermark.Point, len(parts))
		for i, p := range parts {
			list[i] = points[p]
		}
		some[origin] = list
	}
	return some
}

// ImportPoint returns that of one partition, and its count in LossCounts.
func (st *Standing) ImportPoint(origin string, p record.Partition) (_ watermark.Point, losses int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.course(origin, p).At, st.losses[p]
}

// SharedCourses yields, for each of some origins, the points that all of some partitions have reached.
func (st *Standing) SharedCourses(origins []string, parts []record.Partition, yield func(origin string, c watermark.Course)) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, origin := range origins {
		var oldest watermark.Course
		line, at, left := st.Line(origin), st.Imports[origin], st.Left[origin]
		seen := make([]watermark.Course, 0, 8) // the partitions of one watch share theirs
		for i, p := range parts {
			one := courseOf(at, left, p)
			if slices.Contains(seen, one) {
				continue
			} else if len(seen) < cap(seen) {
				seen = append(seen, one)
			}
			if i > 0 {
				one = line.SharedCourse(oldest, one)
			}
			oldest = one
		}
		yield(origin, oldest)
	}
}
