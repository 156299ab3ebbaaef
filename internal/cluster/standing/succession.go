package standing

import (
	"slices"
	"sync"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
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

	// former holds the last import points of the eras that partitions have left, for the
	// streams that began with them. The standing's lock guards it. Unlike the rest, it is exact.
	former map[record.Era]*[record.Partitions]formerPoint
}

type formerPoint struct {
	ms     int64
	losses int // one more than the standing's count when it was left, so 0 for none
}

// leave remembers a partition's point as it moves to another era. It reports false if
// the origin has named too many eras: its point then waits, and not home's streams.
func (su *succession) leave(at watermark.Point, p record.Partition, losses int, mostEras int64) bool {
	if su.former[at.Era] == nil {
		if int64(len(su.former)) >= mostEras {
			return false
		}
		if su.former == nil {
			su.former = map[record.Era]*[record.Partitions]formerPoint{}
		}
		su.former[at.Era] = new([record.Partitions]formerPoint)
	}
	if was := &su.former[at.Era][p]; was.losses != losses+1 || was.ms < at.MS {
		*was = formerPoint{at.MS, losses + 1}
	}
	return true
}

// BearsOut reports whether each of some partitions has reached an import point, now or in an era that it has left.
func (st *Standing) BearsOut(origin string, parts []record.Partition, least watermark.Point) bool {
	su := st.successionOf(origin)
	st.mu.Lock()
	defer st.mu.Unlock()
	reached := func(p record.Partition) bool {
		if c := st.course(origin, p); st.covers(origin, c.At, least) || st.covers(origin, c.Left, least) {
			return true
		}
		for era, points := range su.former {
			if points[p].losses == st.losses[p]+1 && st.covers(origin, watermark.Point{Era: era, MS: points[p].ms}, least) {
				return true
			}
		}
		return false
	}
	return !slices.ContainsFunc(parts, func(p record.Partition) bool { return !reached(p) })
}

func (st *Standing) successionOf(origin string) *succession {
	su, known := st.successions.Load(origin)
	if !known {
		su, _ = st.successions.LoadOrStore(origin, new(succession))
	}
	return su.(*succession)
}

// hear notes a point. A fresh one has just come from the origin.
func (su *succession) hear(p watermark.Point, fresh bool) {
	const mostEras = 64
	if p == (watermark.Point{}) {
		return
	}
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

// HearPoint notes a point of an origin's, to tell which of its eras is the present one. A fresh one has just come from the origin.
func (st *Standing) HearPoint(origin string, p watermark.Point, fresh bool) {
	st.successionOf(origin).hear(p, fresh)
}

// Heard returns the newest point that has been heard of in what seems to be an origin's present era, or zero.
func (st *Standing) Heard(origin string) watermark.Point {
	su := st.successionOf(origin)
	su.mu.Lock()
	defer su.mu.Unlock()
	return watermark.Point{Era: su.present, MS: su.reached[su.present]}
}
