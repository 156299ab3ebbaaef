package store

import (
	"math"
	"strconv"
	"time"

	"entente/internal/record"
	"entente/internal/timeline"
)

// A point is an instant on an origin's timeline. As an import point it says that
// every shareable record which the origin saved before then is held here, and
// on a majority of replicas. The zero point says nothing.
type point struct {
	_   struct{} `cbor:",toarray"`
	Era record.Era
	MS  int64
	// Carried means that the point came in an archive, and so with no crossing.
	Carried bool
}

// label never says more than the point, though a partner may give one that no Duration holds.
func (p point) label() *time.Time {
	const mostMS = int64(math.MaxInt64 / time.Millisecond)
	if p == (point{}) || p.MS < -mostMS {
		return nil
	}
	return new(p.Era.Label(time.Duration(min(p.MS, mostMS)) * time.Millisecond))
}

// pointOf undoes the labelling of a point for a reader.
func pointOf(shown Import) (point, error) {
	if shown.AsOf == nil {
		return point{}, nil
	}
	era, err := strconv.ParseUint(shown.Era, 10, 64)
	return point{Era: record.Era(era), MS: shown.AsOf.Sub(record.Era(era).Label(0)).Milliseconds()}, err
}

// within returns the least that another era of the origin can have read at p.
func (s *Store) within(origin string, p point, era record.Era) (ms int64, related bool) {
	return s.Keeper.Order().Floor(timeline.EraKey{Network: origin, Era: p.Era}, p.MS, timeline.EraKey{Network: origin, Era: era})
}

// covers reports whether a is provably no earlier than b, and so says all that b does.
func (s *Store) covers(origin string, a, b point) bool {
	switch {
	case a == point{} || b == point{}:
		return b == point{}
	case a.Era == b.Era:
		return a.MS >= b.MS
	}
	ms, related := s.within(origin, a, b.Era)
	return related && ms >= b.MS
}

// later reports whether a should replace b. Both are true, so this may guess.
func (s *Store) later(origin string, a, b point) bool {
	return !s.covers(origin, b, a) && (s.covers(origin, a, b) || s.successionOf(origin).follows(a.Era, b.Era))
}

// shared returns a point that both a and b cover. Between eras that no crossing
// relates, that is the zero point.
func (s *Store) shared(origin string, a, b point) point {
	if s.covers(origin, b, a) {
		return a
	}
	if s.covers(origin, a, b) {
		return b
	}
	if a.Era > b.Era {
		a, b = b, a
	}
	for _, pair := range [][2]point{{a, b}, {b, a}} {
		kept, other := pair[0], pair[1]
		if ms, related := s.within(origin, other, kept.Era); related {
			kept.MS = min(kept.MS, ms)
			return kept
		}
	}
	return point{}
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
		if at.Era != to.Era && *at != (point{}) && !s.successionOf(origin).leave(*at, p, losses, s.Board.State().Limits(origin).MostEras()) {
			return
		}
		*at, st.dirty = to, true
	}
}

// importPoints returns, for each present or former partner, a point that all of some partitions have reached.
func (s *Store) importPoints(parts []record.Partition) map[string]point {
	points := map[string]point{}
	origins := s.Board.State().Others()
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	for _, origin := range origins {
		var oldest point
		if all := s.standing.Imports[origin]; all != nil && len(parts) > 0 {
			oldest = all[parts[0]]
			for _, p := range parts[1:] {
				oldest = s.shared(origin, oldest, all[p])
			}
		}
		points[origin] = oldest
	}
	return points
}
