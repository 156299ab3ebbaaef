package checkpoints

import "time"

// LongestGap is how far apart the checkpoints of a partition that keeps changing may lie.
const LongestGap = 10 * time.Minute

// Logs are never shortened, so checkpoints are thinned as they are taken. A partition's are limited by two token buckets.
var (
	// fine lets a quiet partition have a few at once.
	fine = bucket{every: time.Minute, burst: 8}
	// coarse keeps up that grain for the first two hours of a rush.
	coarse = bucket{every: LongestGap, burst: 120}
)

// RecordsPerCheckpoint earn one from the coarse bucket too, since it is small beside them.
const RecordsPerCheckpoint = 1000

type bucket struct {
	every time.Duration
	burst int64
}

func (b bucket) hasOne(full, now int64) bool { return full-now < b.burst*b.every.Milliseconds() }

// An Allowance has the times at which a partition's buckets are full again. A new era fills them.
type Allowance struct {
	spent        Time
	fine, coarse int64
}

func earnedBy(records int) int64 {
	return int64(records) * coarse.every.Milliseconds() / RecordsPerCheckpoint
}

// Allows reports whether a partition may have a checkpoint that adds some records.
func (a *Allowance) Allows(now Time, records int) bool {
	return now.Era != a.spent.Era || fine.hasOne(a.fine, now.MS) && coarse.hasOne(a.coarse-earnedBy(records), now.MS)
}

// Spend notes one. Those that a merge needs are taken unasked, and leave no debt.
func (a *Allowance) Spend(at Time, records int) {
	if at.Era != a.spent.Era {
		*a = Allowance{}
	}
	a.spent, a.fine, a.coarse = at, fine.take(a.fine, at.MS), coarse.take(a.coarse-earnedBy(records), at.MS)
}

func (b bucket) take(full, now int64) int64 {
	return min(max(full, now), now+b.burst*b.every.Milliseconds()) + b.every.Milliseconds()
}
