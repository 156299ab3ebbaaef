package past

import "time"

// Logs are never shortened, so checkpoints are thinned as they are taken. A partition's are limited by two token buckets.
var (
	// fine lets a quiet partition have a few at once.
	fine = bucket{every: time.Minute, burst: 8}
	// coarse keeps up that grain for the first two hours of a rush.
	coarse = bucket{every: 10 * time.Minute, burst: 120}
)

// recordsPerCheckpoint earn one from the coarse bucket too, since it is small beside them.
const recordsPerCheckpoint = 1000

type bucket struct {
	every time.Duration
	burst int64
}

func (b bucket) hasOne(full, now int64) bool { return full-now < b.burst*b.every.Milliseconds() }

// An allowance has the times at which a partition's buckets are full again. A new era fills them.
type allowance struct {
	spent        Time
	fine, coarse int64
}

func earnedBy(records int) int64 {
	return int64(records) * coarse.every.Milliseconds() / recordsPerCheckpoint
}

// allows reports whether a partition may have a checkpoint that adds some records.
func (a *allowance) allows(now Time, records int) bool {
	return now.Era != a.spent.Era || fine.hasOne(a.fine, now.MS) && coarse.hasOne(a.coarse-earnedBy(records), now.MS)
}

// spend notes one. Those that a merge needs are taken unasked, and leave no debt.
func (a *allowance) spend(at Time, records int) {
	if at.Era != a.spent.Era {
		*a = allowance{}
	}
	a.spent, a.fine, a.coarse = at, fine.take(a.fine, at.MS), coarse.take(a.coarse-earnedBy(records), at.MS)
}

func (b bucket) take(full, now int64) int64 {
	return min(max(full, now), now+b.burst*b.every.Milliseconds()) + b.every.Milliseconds()
}
