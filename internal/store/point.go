package store

import (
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

func (p point) label() *time.Time {
	if p == (point{}) {
		return nil
	}
	return new(p.Era.Label(time.Duration(p.MS) * time.Millisecond))
}

// later reports whether a is after b. Where no crossing proves either, the eras'
// numbers decide: a founder numbers an era above all that its stores remember,
// whatever the wall clocks say. Labels would follow a clock that was set back.
func (s *Store) later(origin string, a, b point) bool {
	switch {
	case a == point{} || b == point{}:
		return a != point{}
	case a.Era == b.Era:
		return a.MS > b.MS
	}
	order := s.Keeper.Order()
	proven := func(x, y point) bool {
		floor, ok := order.Floor(timeline.EraKey{Network: origin, Era: x.Era}, x.MS, timeline.EraKey{Network: origin, Era: y.Era})
		return ok && floor >= y.MS
	}
	return proven(a, b) || !proven(b, a) && a.Era > b.Era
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
	if st.Imports[origin] == nil {
		st.Imports[origin] = new([record.Partitions]point)
	}
	if at := &st.Imports[origin][p]; fresh && at.Era != to.Era || s.later(origin, to, *at) {
		*at, st.dirty = to, true
	}
}

// importPoints returns each partner's oldest import point over some partitions.
func (s *Store) importPoints(parts []record.Partition) map[string]point {
	points := map[string]point{}
	partners := s.Board.State().Partners()
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	for _, origin := range partners {
		var oldest point
		if all := s.standing.Imports[origin]; all != nil {
			for i, p := range parts {
				if i == 0 || s.later(origin, oldest, all[p]) {
					oldest = all[p]
				}
			}
		}
		points[origin] = oldest
	}
	return points
}
