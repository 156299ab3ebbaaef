package column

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
	unit        uint8
	jitter      uint8    // twice the bits of its clock's usual error; 0 if it has no points but its ends
	_           [10]byte // so that it takes one cache line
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
// the straight way to the session's last point.
func (s *session) clockAfter(from point, gap uint64) int64 {
	return from.clock + (s.last.clock-from.clock)*int64(gap)/max(int64(s.last.seq-from.seq), 1)
}

// clockShift returns how many low bits of clockAfter's error go raw. A random
// walk strays by the square root of its distance from the nearer fixed point.
func (s *session) clockShift(from point, gap uint64) uint8 {
	return uint8(min(max((int(s.jitter)+bitLen(min(gap, s.last.seq-from.seq-gap)))>>1-4, 0), 56))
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
func (s *session) tickContext(flags byte, width int64, mask stream) (context stream, shift uint8) {
	if s.jitter == 0 || flags&(noEarliest|noReading) != 0 {
		return bitIf(s.jitter != 0), 0
	}
	shift = uint8(bitLen(uint64(uint32(width) >> 5)))
	return stream(widthContexts[uint32(width)>>(shift%32)%32])&mask | 1&^mask, shift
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
