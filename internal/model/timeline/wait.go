package timeline

import (
	"time"

	"example.org/entente/internal/model/record"
)

const (
	// promptMS is how old a report may look, and still give no sign of having waited.
	promptMS = 60_000
	// wrongClockMS is how far a wall clock is allowed to be off, where nothing else tells a report's age.
	wrongClockMS = 3_600_000
)

// wait returns how long before latest a report with no lower bound is taken to have been made.
// It is zero only if the sender gave no sign of waiting.
func (d DeviceTimes) wait(token *Reading, arrival Reading, latest int64) time.Duration {
	held, known := d.held(token, arrival)
	if !known {
		return record.UnknownWait
	}
	age := d.Age.Milliseconds()
	return time.Duration(min(latest-arrival.Latest+held+age+age/10, record.UnknownWait.Milliseconds())) * time.Millisecond
}

// held returns how long before its arrival a report was made, by the most that its sender's readings show.
func (d DeviceTimes) held(token *Reading, arrival Reading) (ms int64, known bool) {
	if d.TokenLost || d.ObservedAt.IsZero() {
		return 0, !d.TokenLost
	}
	own, timed := between(d.ObservedAt, d.SentAt)
	if early, given := between(d.ObservedAt, d.TokenAt); given && token != nil {
		// The device's clock may have stood still since it got the token, and the network's has not.
		own.most, timed = max(own.most, early.most+arrival.Latest-token.Earliest), true
	}
	if own.most > promptMS {
		ms = own.most + own.most/(1e6/DevicePPM-1)
	}
	if timed && !d.Dated && d.Accuracy == 0 {
		return ms, own.most > -promptMS // or else the clock has been reset since
	}
	switch old := d.ageByLabel(arrival); {
	case old > promptMS:
		return max(ms, old+wrongClockMS), true
	case old < -aheadMS && (d.Dated || d.Accuracy > 0):
		return max(ms, wrongClockMS), old >= -wrongClockMS
	}
	return ms, true
}

// ageByLabel returns how long before a reading of the network's time the report's own reading lies, if that is a true date.
func (d DeviceTimes) ageByLabel(r Reading) int64 {
	label, _ := between(r.Era.Label(0), d.ObservedAt)
	return r.Earliest - label.most
}

// predates reports whether the report's reading is a date well before a token's. One that is over a year before is of a clock that was reset.
func (d DeviceTimes) predates(token Reading) bool {
	ms := d.ageByLabel(token)
	if d.Warns && ms <= wrongClockMS {
		return false
	}
	return !d.ObservedAt.IsZero() && ms > leastAge.Milliseconds() && ms <= maxSpan.Milliseconds()
}
