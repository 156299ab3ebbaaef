package store

import (
	"sync"

	"entente/internal/record"
)

// A succession guesses which of an origin's eras is the present one, for where no
// crossing says. It steers progress only; no answer rests on it.
//
// A later era usually has the higher number, but not if every store that knew the
// last was down or had lost its disk. An era that has ended stops advancing, though.
type succession struct {
	mu      sync.Mutex
	present record.Era
	reached map[record.Era]int64
}

func (s *Store) successionOf(origin string) *succession {
	su, known := s.successions.Load(origin)
	if !known {
		su, _ = s.successions.LoadOrStore(origin, new(succession))
	}
	return su.(*succession)
}

// hear notes a point. A fresh one has just come from the origin.
func (su *succession) hear(p point, fresh bool) {
	const mostEras = 64
	su.mu.Lock()
	defer su.mu.Unlock()
	reached, known := su.reached[p.Era]
	if fresh || known && p.MS > reached || !known && p.Era > su.present {
		su.present = p.Era
	}
	if !known && (su.reached == nil || len(su.reached) == mostEras) {
		su.reached = map[record.Era]int64{}
	}
	if !known || p.MS > reached {
		su.reached[p.Era] = p.MS
	}
}

// follows reports whether era a seems to have come after era b.
func (su *succession) follows(a, b record.Era) bool {
	su.mu.Lock()
	defer su.mu.Unlock()
	return a == su.present || b != su.present && a > b
}
