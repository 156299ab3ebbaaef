package record

import (
	"cmp"
	"math"
	"strconv"
	"time"
)

// Tick is the unit of stamps. Bounds are rounded outward to it, once.
const Tick = 250 * time.Millisecond

// An Era names a stretch of one network's agreed time, and means nothing apart
// from that network. Its high 34 bits are its label: the wall-clock time of its
// zero, in ticks since 1970, for people to read. The low 30 bits are random.
type Era uint64

const eraRandomBits = 30

// NewEra returns an era whose zero is labelled with the tick at or before wall.
func NewEra(wall time.Time, random uint32) Era {
	ticks := min(max(wall.UnixMilli()/Tick.Milliseconds(), 0), 1<<(64-eraRandomBits)-1)
	return Era(uint64(ticks)<<eraRandomBits | uint64(random)&(1<<eraRandomBits-1))
}

// Label returns the time to show for a reading taken since the era's zero.
func (e Era) Label(sinceZero time.Duration) time.Time {
	return time.UnixMilli(e.LabelMS(0)).Add(sinceZero).UTC()
}

// LabelMS returns the Label of a tick, in Unix milliseconds.
func (e Era) LabelMS(tick int32) int64 {
	return (int64(e>>eraRandomBits) + int64(tick)) * Tick.Milliseconds()
}

// Name returns the era's number as text, since a JSON number cannot hold it exactly.
func (e Era) Name() string { return strconv.FormatUint(uint64(e), 10) }

// The bounds of a stamp that has none on that side.
const (
	NoEarliest = math.MinInt32
	NoLatest   = math.MaxInt32
)

// A Stamp is an interval, in ticks of an era, that holds the true time of a report.
// Its Earliest is a tick only if it is [Stamp.Bounded].
type Stamp struct {
	Era              Era
	Earliest, Latest int32
}

// Labels returns the bounds as times to show, or nil where unbounded.
func (s Stamp) Labels() (earliest, latest *time.Time) {
	if s.Bounded() {
		earliest = new(s.Era.Label(time.Duration(s.Earliest) * Tick))
	}
	if s.Latest != NoLatest {
		latest = new(s.Era.Label(time.Duration(s.Latest) * Tick))
	}
	return earliest, latest
}

// width is the same for all stamps with no earliest: the ticks of two eras cannot be compared.
func (s Stamp) width() int64 {
	if !s.Bounded() {
		return math.MaxInt64
	}
	return int64(s.Latest) - int64(s.Earliest)
}

// MayPrecedeItsEra reports whether the report may have been made before the stamp's era began, as any with
// no earliest may. If it is a retry, it is then looser than the first copy's in a way that a verdict can see.
func (s Stamp) MayPrecedeItsEra() bool { return s.Earliest <= 0 }

// Follows reports whether a copy of an observation that came under this stamp cannot have been made when one under first was.
func (s Stamp) Follows(first Stamp) bool {
	return !s.MayPrecedeItsEra() && (s.Era != first.Era || s.Earliest > first.Latest)
}

// AddsNothingTo reports whether a copy of an observation under this stamp can change no verdict beside
// one under first. With no earliest it can: when it arrived is then the only sign that
// its device has restarted its numbering, and is saying it anew. The rule also reads the latest of a report
// that has no reading or is backdated, and its retry is to keep the first.
func (s Stamp) AddsNothingTo(first Stamp) bool {
	return s == first || s.Era == first.Era && s.Bounded() && s.Earliest <= first.Earliest && first.Latest <= s.Latest
}

// CompareCopies orders two stamped copies of one observation, such as a retry
// leaves. Both are true; the first in this order, the narrowest, stands for all.
func CompareCopies(a Stamp, aTeller *Teller, b Stamp, bTeller *Teller) int {
	return cmp.Or(
		cmp.Compare(a.width(), b.width()),
		cmp.Compare(a.Era, b.Era),
		cmp.Compare(a.Latest, b.Latest),
		CompareTellers(aTeller, bTeller),
		cmp.Compare(b.Earliest, a.Earliest))
}
