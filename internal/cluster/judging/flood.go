package judging

import (
	"sync"
	"time"
)

// Some background work costs in proportion to all that a store holds, and a flood of uploads undoes it. At a fixed
// interval its share would grow with the flood, and slow that further. So it sits a flood out. See journal/saving-the-real-storm.md.
const (
	floodRate  = 10_000  // records a second
	leastFlood = 200_000 // records; fewer are only a burst
	// A flood ends in a lull, in which under a tenth of that rate comes. Uploads stall now and then, so a larger flood needs a longer one.
	lullEachRecord, longestLull = 10 * time.Microsecond, 30 * time.Second
	// However long it lasts, the work has its turn for floodBreak after each floodRest.
	floodRest, floodBreak = 30 * time.Minute, LongestRest + time.Minute
)

// LongestRest is the most that such work waits outside a flood.
const LongestRest = 2 * time.Minute

// A flood follows a count of records. Its zero value is ready for concurrent use.
type flood struct {
	mu            sync.Mutex
	looked        time.Time
	count, volume int64     // at that look: all records, and those that have come at floodRate since the last lull
	began, flowed time.Time // when the first of those came, and when more last did than in a lull
}

func (f *flood) lasts(count int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now, since := time.Now(), time.Since(f.looked); since >= time.Second {
		came := count - f.count
		rate := float64(came) / since.Seconds()
		if rate > floodRate/10 {
			f.flowed = now
		} else if now.Sub(f.flowed) >= min(time.Duration(f.volume)*lullEachRecord, longestLull) {
			f.volume = 0
		}
		if f.volume == 0 {
			f.began = now
		}
		if f.looked, f.count = now, count; rate > floodRate {
			f.volume += came
		}
	}
	return f.volume >= leastFlood && time.Since(f.began)%(floodRest+floodBreak) < floodRest
}

// Flooded reports whether such work should wait for a flood of uploads.
func (s *Scheduler) Flooded() bool {
	flooded := s.flood.lasts(s.Appended())
	if flooded {
		s.putOff.Store(true)
	}
	return flooded
}

// TidyingDue reports whether the picture has yet to be tidied after a flood.
func (s *Scheduler) TidyingDue() bool { return s.putOff.Load() }
