package record

import "time"

// A stamp with no lower bound may still say for how long its report is thought to have waited before the stamp's end.
// That proves no order, and only ages the report. The wait is stored in Earliest, as a count of minutes above NoEarliest.
// Releases up to 0.3.0 read such a bound as 17 years before the era, so the report makes nothing clear for them either.
const waitCodes = 1<<16 - 1

// UnknownWait is the wait of a report that may be of any age. Any longer one is stored as this.
const UnknownWait = waitCodes * time.Minute

// Bounded reports whether the stamp has a lower bound.
func (s Stamp) Bounded() bool { return s.Earliest > NoEarliest+waitCodes }

// Start returns the lower bound, or NoEarliest.
func (s Stamp) Start() int32 {
	if s.Bounded() {
		return s.Earliest
	}
	return NoEarliest
}

// Wait returns for how long an unbounded report is thought to have waited, or zero if it gave no sign of that.
func (s Stamp) Wait() time.Duration {
	if s.Bounded() {
		return 0
	}
	return time.Duration(s.Earliest-NoEarliest) * time.Minute
}

// Unbound returns the stamp with a wait, rounded up, in place of its lower bound.
func (s Stamp) Unbound(wait time.Duration) Stamp {
	minutes := (min(max(wait, 0), UnknownWait) + time.Minute - 1) / time.Minute
	s.Earliest = min(NoEarliest+int32(minutes), s.Latest)
	return s
}
