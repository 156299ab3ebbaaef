package column

import "entente/internal/record"

// A session is what a body knows of one boot of one source: the first and last
// points of its sequence numbers and clock, and the line from its clock to the
// middle of its stamps.
type session struct {
	first, last point
	firstTick   int32 // the line at first.clock
	ticks       int32 // how far it rises by last.clock
	width       int32 // of its usual stamp
	standing    int32 // the index of its first teller in the head
	standings   int32 // how many tellers it has
	size        int32 // the bytes in the names of teller
	unit        uint8
	jitter      uint8          // twice the bits of its clock's usual error; 0 if it has no points but its ends
	teller      *record.Teller // the first, once a reader has needed it
}

// A point is a sequence number and the clock at that report.
type point struct {
	seq   uint64
	clock int64
}

// A session's clock is its readings divided by a power of ten. If it has no
// readings, its unit is stampUnit and its clock is the Latest of its stamps.
const stampUnit = 7

var unitMicros = [8]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1}

const tickMicros = 250_000

// clockAfter predicts the clock of the report that comes gap after a point, on
// the straight way to the session's last point. It also returns how many low
// bits of the error go raw: a random walk strays by the root of its length.
func (s *session) clockAfter(from point, gap uint64) (clock int64, shift uint) {
	room := s.last.seq - from.seq
	shift = uint(min(max((int(s.jitter)+bitLen(min(gap, room-gap)))/2-4, 0), 56))
	return from.clock + (s.last.clock-from.clock)*int64(gap)/max(int64(room), 1), shift
}

// tickAt predicts the middle of the stamp of a report.
func (s *session) tickAt(clock int64) int64 {
	return int64(s.firstTick) + int64(s.ticks)*(clock-s.first.clock)/max(s.last.clock-s.first.clock, 1)
}

const tickContexts = 8

// widthContexts sorts widths, cut to five bits, into classes.
var widthContexts = [32]uint8{2, 2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 6, 6, 6, 6, 6, 7, 7, 7, 7, 7, 7, 7, 7}

// tickContext picks the stream and the raw bits for the error of tickAt. The
// true time lies anywhere in a stamp, so the error grows with the width.
func (s *session) tickContext(flags byte, width int64) (context stream, shift uint) {
	switch {
	case s.jitter == 0:
		return 0, 0
	case flags&(noEarliest|noReading) != 0:
		return 1, 0
	}
	w := uint64(uint32(width))
	shift = uint(max(bitLen(w)-5, 0))
	return stream(widthContexts[w>>shift&31]), shift
}

// origins are the body's own zeros, from which its sessions are measured.
type origins struct {
	micros int64 // a typical first reading
	tick   int64 // a typical tick at that reading
}

// firstClock predicts a session's first clock.
func (o origins) firstClock(s *session) int64 {
	if s.unit == stampUnit {
		return o.tick
	}
	return o.micros / unitMicros[s.unit]
}

// line predicts a session's firstTick and ticks as if its clock were right.
func (o origins) line(s *session) (firstTick, ticks int64) {
	unit := unitMicros[s.unit]
	return o.tick + (s.first.clock*unit-o.micros)/tickMicros, (s.last.clock - s.first.clock) * unit / tickMicros
}
