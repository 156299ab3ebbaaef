package quota

import "time"

// RenewalPeriod is the time in which a Renewal gives back a whole limit.
const RenewalPeriod = 365 * 24 * time.Hour

// A Renewal is how much of a count that only grows has been forgiven. Room that is
// not used is not saved up, so no stretch of time admits more than the limit and what that stretch renews.
type Renewal float64

// After returns the Renewal once some time has passed in which the count stood still.
func (r Renewal) After(passed time.Duration, count, limit int64) Renewal {
	return min(r+Renewal(float64(limit)*float64(max(passed, 0))/float64(RenewalPeriod)), Renewal(count))
}

// Used returns how much of the count is still charged.
func (r Renewal) Used(count int64) int64 { return count - int64(r) }
