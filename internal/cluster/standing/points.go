package standing

import (
	"cmp"
	"slices"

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

// allHaveBeenIn reports whether an era is one on which every partition that has a point can fall back. It needs the lock.
func (st *Standing) allHaveBeenIn(origin string, era record.Era) bool {
	return !slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool {
		c := st.course(origin, p)
		return c.At != (watermark.Point{}) && c.At.Era != era && c.Left.Era != era
	})
}

// course needs the lock.
func (st *Standing) course(origin string, p record.Partition) (c watermark.Course) {
	if all := st.Imports[origin]; all != nil {
		c.At = all[p]
	}
	if all := st.Left[origin]; all != nil {
		c.Left = all[p]
	}
	return c
}

// Report returns what a peer is told of some replicas in a round of repair.
func (st *Standing) Report(parts []record.Partition) (copied []replica.Copy, imports, left map[string][]watermark.Point) {
	st.mu.Lock()
	defer st.mu.Unlock()
	imports, left = map[string][]watermark.Point{}, map[string][]watermark.Point{}
	for _, p := range parts {
		copied = append(copied, st.replicas.Durable().Copy(p))
		for origin, points := range st.Imports {
			imports[origin] = append(imports[origin], points[p])
		}
		for origin, points := range st.Left {
			left[origin] = append(left[origin], points[p])
		}
	}
	return copied, imports, left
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
		for i, p := range parts {
			if one := st.course(origin, p); i == 0 {
				oldest = one
			} else {
				oldest = st.Line(origin).SharedCourse(oldest, one)
			}
		}
		yield(origin, oldest)
	}
}
