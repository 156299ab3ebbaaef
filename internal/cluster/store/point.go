package store

import (
	"cmp"
	"slices"

	"example.org/entente/internal/federation/freshness"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// A point, as an import point, says that every shareable record which the origin
// saved before then is held here, and on a majority of replicas.
type point = watermark.Point

// pointOf undoes the labelling of an import point for a reader.
func pointOf(shown Import) (point, error) { return watermark.Parse(shown.AsOf, shown.Era) }

func (s *Store) line(origin string) watermark.Line {
	return watermark.Line{Order: s.Keeper.Order(), Origin: origin}
}

func (s *Store) covers(origin string, a, b point) bool { return s.line(origin).Covers(a, b) }

// later reports whether a should replace b. Both are true, so this may guess.
func (s *Store) later(origin string, a, b point) bool {
	return !s.covers(origin, b, a) && (s.covers(origin, a, b) || s.successionOf(origin).follows(a.Era, b.Era))
}

// advance moves a partition's import point, unless its holdings have been put in
// doubt since the point was earned. A fresh point has just come from the origin,
// so it replaces one of any other era.
func (s *Store) advance(origin string, p record.Partition, losses int, to point, fresh bool) {
	st := &s.standing
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.losses[p] != losses || to == (point{}) {
		return
	}
	s.successionOf(origin).hear(to, fresh)
	if st.Imports[origin] == nil {
		st.Imports[origin] = new([record.Partitions]point)
	}
	at := &st.Imports[origin][p]
	if fresh && at.Era != to.Era || s.later(origin, to, *at) {
		if at.Era != to.Era && *at != (point{}) {
			if !s.successionOf(origin).leave(*at, p, losses, s.Board.State().Limits(origin).MostEras()) {
				return
			}
			st.Left[origin] = cmp.Or(st.Left[origin], new([record.Partitions]point))
			if left := &st.Left[origin][p]; *left == (point{}) || st.allHaveBeenIn(origin, at.Era) {
				*left = *at
			}
		}
		*at, st.dirty = to, true
	}
}

// adoptLeft gives a partition that began in its present era the point at which a peer, whose records it now holds, left the era before.
func (st *standing) adoptLeft(origin string, p record.Partition, losses int, peers watermark.Course) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if own := st.course(origin, p); st.losses[p] == losses && own.At.Era == peers.At.Era && own.Left == (point{}) && peers.Left != (point{}) {
		st.Left[origin] = cmp.Or(st.Left[origin], new([record.Partitions]point))
		st.Left[origin][p], st.dirty = peers.Left, true
	}
}

// allHaveBeenIn reports whether an era is one on which every partition that has a point can fall back. It needs the lock.
func (st *standing) allHaveBeenIn(origin string, era record.Era) bool {
	return !slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool {
		c := st.course(origin, p)
		return c.At != (point{}) && c.At.Era != era && c.Left.Era != era
	})
}

// course needs the lock.
func (st *standing) course(origin string, p record.Partition) (c watermark.Course) {
	if all := st.Imports[origin]; all != nil {
		c.At = all[p]
	}
	if all := st.Left[origin]; all != nil {
		c.Left = all[p]
	}
	return c
}

// importPoints returns, for each present or former partner, a point that all of some partitions have reached.
func (s *Store) importPoints(parts []record.Partition) freshness.Reach {
	r := freshness.Reach{Imports: map[string]point{}}
	origins := s.Board.State().Others()
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	for _, origin := range origins {
		var oldest watermark.Course
		for i, p := range parts {
			if one := s.standing.course(origin, p); i == 0 {
				oldest = one
			} else {
				oldest = s.line(origin).SharedCourse(oldest, one)
			}
		}
		r.SetCourse(origin, oldest)
	}
	return r
}
