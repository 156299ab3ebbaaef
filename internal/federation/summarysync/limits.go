package summarysync

import "time"

// Limits say when a summary is worth its cost. The zero value is right for a real network.
type Limits struct {
	// Always has every backlog summarised, however small, and Linger keeps its history
	// back for so long. They are for tests, whose backlogs would never need one.
	Always bool
	Linger time.Duration
}

// longWait is the time on the wire past which a backlog is summarised.
const longWait = 30 * time.Second

// Among manyStores, the one with the busiest partition has many times the usual backlog, and the usual share of the links until
// the others have finished. If that share is amplePace, in bytes a second for each core, its processors are then the limit.
// It would be the last to make and to judge a summary too, so it takes one only past longestWait, which is half the promise.
const manyStores, amplePace, longestWait = 32, 256 << 10, 5 * time.Minute

// Shrinkage is about how many times smaller than its history a summary is.
const Shrinkage = 8

// leastHistory is the bytes of a partition's backlog below which no piece is worth its signature and its call.
const leastHistory = 4 << 10

// leastBacklog is the mean of those bytes from which a backlog may be summarised.
const leastBacklog = 8 * leastHistory

// A Forecast is what an importer knows of its backlog and its links.
type Forecast struct {
	Bytes      int64
	Urgent     int64         // of those
	Beside     int64         // the bytes of other origins' backlogs on the same links, which Rate is of too
	Partitions int           // that they are spread over
	Stores     int           // that have a share like it
	Cores      int           // that the store has for bulk work
	Rate       float64       // bytes a second, at best
	Measured   time.Duration // for how long
	// Swamped means that the store has lately been short of processors, so the rate may not be the links'.
	Swamped bool
	// Crowded is for how long a store at either end has had more to do than its processors could, or 0.
	Crowded time.Duration
	// SolePartner means that no third network shares those stores.
	SolePartner bool
	// Ample means that it is one of manyStores, and that its links have lately brought amplePace.
	Ample bool
	// FarLinks is the importer's share of its links, if a round trip takes as long as by satellite.
	FarLinks float64
	// Begun means that some summary of the origin stands already. The picture waits for its last partition, so the rest should follow.
	Begun bool
}

func (f Forecast) wait() time.Duration {
	return time.Duration(min(float64(f.Bytes+f.Beside)/max(f.Rate, 1), 1e6) * float64(time.Second))
}

// crowdExplains reports whether the rate may be that of crowded stores. With a sole partner they manage a brisk one even so.
func (f Forecast) crowdExplains() bool {
	const briskRate = 1e6
	return f.Crowded > 0 && (!f.SolePartner || f.Rate >= max(briskRate, float64(amplePace*f.Cores)))
}

// IsLong reports whether many origins' backlogs are worth a summary each. That takes a call to each origin for each partition, so the wait has to be sure, and longer.
func (f Forecast) IsLong() bool { return f.Measured >= 2*settled && f.wait() > 2*longWait }

// A rate can be guessed after a peek, is roughly known after a glimpse, and well once it has settled. Until then it is too low.
const peek, glimpse, settled = 650 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second

// A Wire remembers what some links can carry. A rate falls with the stores' processors too, and a summary would only add to their work.
type Wire struct {
	links             int
	best              float64
	bestAt, swampedAt time.Time
	ampleAt           time.Time
	idleAt            time.Time // when there was last no backlog, or no link
}

// Recall notes a forecast, and corrects it by those before.
func (w *Wire) Recall(f *Forecast, links int, now time.Time) {
	const rateLasts, ampleLasts, swampLasts = 5 * time.Minute, time.Minute, 20 * time.Second
	if links != w.links || now.Sub(w.bestAt) > rateLasts {
		w.links, w.best = links, 0
	}
	if f.Measured >= glimpse && f.Rate >= w.best {
		w.best, w.bestAt = f.Rate, now
	}
	if f.Swamped {
		w.swampedAt = now
	}
	f.Rate, f.Swamped = max(f.Rate, w.best), now.Sub(w.swampedAt) < swampLasts
	if links == 0 || f.Bytes == 0 {
		w.idleAt = now
	}
	// Hundreds of stores that begin at once wait for each other's handshakes, which looks like a slow and distant link.
	const eachStore = 50 * time.Millisecond
	if f.Stores >= manyStores {
		f.FarLinks, f.Swamped = 0, f.Swamped || now.Sub(w.idleAt) < time.Duration(f.Stores)*eachStore
		if f.Measured >= glimpse && f.Rate >= float64(amplePace*max(1, f.Cores)) {
			w.ampleAt = now
		}
		f.Ample = now.Sub(w.ampleAt) < ampleLasts
	}
}

// Worth reports whether a backlog should be summarised. No link says its rate, so it is found by
// fetching history. The less sure it is, the longer the wait has to seem.
func (l Limits) Worth(f Forecast) bool {
	const dishRate = 5e6 / 8
	switch {
	case l.Always:
		return f.Bytes > 0
	case f.Ample && (f.Swamped || f.wait() < longestWait):
		return false
	case f.Begun:
		return !l.Needless(f)
	case f.Bytes+f.Beside < leastBacklog*int64(f.Partitions):
		// Many of them would gain little or nothing, and the picture waits for the last.
		return false
	case f.FarLinks > 0 && f.Measured < settled:
		// Measuring would take several long round trips.
		f.Rate = f.FarLinks * dishRate
		return f.wait() > longWait
	case f.Swamped && f.FarLinks == 0, f.crowdExplains() && (f.Crowded < 2*longWait || f.wait() < longestWait):
		return false
	case f.Measured >= settled:
		return f.wait() > longWait
	}
	return f.Measured >= glimpse && f.wait() > 2*longWait || f.Measured >= peek && f.wait() > 3*longWait
}

// Needless reports whether links have turned out so fast that a summary under way should be given up.
func (l Limits) Needless(f Forecast) bool {
	return !l.Always && f.Measured >= glimpse && f.wait() < longWait/2
}

// Brief reports whether a summary will cross so soon that its later tiers may as well come together.
// Each partition is then judged once less, and the last tier's many facts do not all wait for the end.
func (l Limits) Brief(f Forecast) bool {
	return !l.Always && f.Measured >= peek && f.wait()/Shrinkage < longWait
}

// Slight reports whether the urgent lane's history is so little that it need not wait for the rest of a summary.
func (l Limits) Slight(f Forecast) bool {
	const mostBytes, longest = 1 << 20, 10 * time.Second
	f.Bytes = f.Urgent
	return !l.Always && f.Urgent*int64(f.Stores) <= mostBytes && (f.Measured < settled || f.wait() < longest)
}

// Most returns the bytes past which a piece saves too little of a history, or 0 if any would.
func (l Limits) Most(history int64) int64 {
	switch {
	case l.Always:
		return MostBody
	case history < leastHistory:
		return 0
	}
	return history / 2
}

// The wait after a round of patches lies between these.
const soonestPatch, latestPatch = 10 * time.Second, 100 * time.Second

// PatchEvery returns the wait after a round of patches, so that they take at most a tenth of the links.
func (l Limits) PatchEvery(bytes int64, rate float64) time.Duration {
	if l.Always {
		return 2 * time.Second
	}
	return min(max(soonestPatch, 10*Forecast{Bytes: bytes, Rate: rate}.wait()), latestPatch)
}

// Gauging reports whether the rate is being found, for a backlog that may turn out worth a summary.
func (f Forecast) Gauging() bool {
	return f.Measured > 0 && f.Measured < settled && f.Bytes >= leastBacklog*int64(max(f.Partitions, 1))
}
