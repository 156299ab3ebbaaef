package schedule

import (
	"slices"
	"time"
)

// TimeLeft returns how long the links would take over the records of the partner itself that are queued or under way, or 0 while their rate is unknown.
func (s *Scheduler) TimeLeft() time.Duration {
	if !s.total.knows() {
		return 0
	}
	bytes := s.own
	for _, f := range s.on(s.links...) {
		if w := f.Job[0]; w.Kind == Records && w.Span.Log.Origin == s.origin {
			bytes += max(f.size.Bytes-f.measured, 0)
		}
	}
	return time.Duration(min(float64(bytes)/s.total.rate(), time.Hour.Seconds()) * float64(time.Second))
}

// Release lets some wants be asked for from now on, whenever they were due.
func (q *Queue) Release(now time.Time, which func(Want) bool) {
	for r := range q.lines {
		for i := range q.lines[r].wants {
			if w := &q.lines[r].wants[i]; w.After.After(now) && which(*w) {
				w.After = now
			}
		}
	}
}

// Spare returns the flights to break off, because they are needless and not nearly done.
func (s *Scheduler) Spare(needless func(*Flight) bool) (recall []*Flight) {
	for _, f := range s.on(s.links...) {
		if float64(f.size.Bytes-f.measured) > f.gauge.rate()*nearlyDone.Seconds() && needless(f) {
			f.recalled, recall = true, append(recall, f)
		}
	}
	return recall
}

// Lately returns the bytes a second that all links have carried, and whether that is a recent measure.
func (s *Scheduler) Lately() (rate float64, known bool) {
	return s.total.rate(), s.total.knows() && slices.ContainsFunc(s.links, func(l *link) bool { return s.measured.Sub(l.used) < staleAfter })
}
