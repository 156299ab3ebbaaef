package timeline

import (
	"time"

	"entente/internal/record"
)

// DevicePPM bounds how far a steady device's clock runs from true time.
const DevicePPM = 20_000

// maxSpan is the longest that two readings of one boot may lie apart. Further
// apart, the clock was reset or set, whatever the device says of itself.
const maxSpan = 366 * 24 * time.Hour

// DeviceTimes is what a device says of one report, by its own clock. A zero
// time is one that it did not give.
type DeviceTimes struct {
	// Steady says that the clock never steps within this boot. It may stand still.
	Steady bool
	// TokenAt is when the device got its token, and SentAt when it sent the report.
	TokenAt, ObservedAt, SentAt time.Time
	// Accuracy, if positive, is the sender's word that ObservedAt is right to
	// within this much, measured from TokenAt or, with no token, from SentAt
	// (when it must cover the time in transit too). The report may then be older
	// than the token, as a row of a file is. It takes the place of Steady.
	Accuracy time.Duration
}

// Bracket returns an interval that holds the true time of a report, in the era
// of arrival, which was read after the report came. The token is nil, or was
// held by the device before it made the report. No wall clock is believed: only
// differences between the device's own readings count, and readings that cannot
// all be true narrow nothing.
func Bracket(token *Reading, arrival Reading, device DeviceTimes) record.Stamp {
	if token != nil && (token.Era != arrival.Era || token.Earliest > arrival.Latest) {
		token = nil
	}
	var earliest, latest int64
	switch {
	case device.Accuracy > 0:
		earliest, latest = device.stated(token, arrival)
	case device.Steady:
		earliest, latest = device.steady(token, arrival)
	default:
		earliest, latest = causal(token, arrival)
	}
	return record.Stamp{Era: arrival.Era, Earliest: TickAtOrBefore(earliest), Latest: TickAtOrAfter(latest)}
}

const unbounded = -MaxMS

func causal(token *Reading, arrival Reading) (earliest, latest int64) {
	if token == nil {
		return unbounded, arrival.Latest
	}
	return token.Earliest, arrival.Latest
}

// steady uses only "at least this long passed", which stays true through a freeze.
func (d DeviceTimes) steady(token *Reading, arrival Reading) (earliest, latest int64) {
	earliest, latest = causal(token, arrival)
	before, hasBefore := between(d.TokenAt, d.ObservedAt)
	after, hasAfter := between(d.ObservedAt, d.SentAt)
	if hasBefore && before.most < 0 {
		// The device itself says that the report is older than its token.
		return causal(nil, arrival)
	}
	if after.most < 0 || before.wild() || after.wild() {
		return earliest, latest
	}
	lo, hi := earliest, latest
	if hasBefore && token != nil {
		lo += atLeast(before.least)
	}
	if hasAfter {
		hi -= atLeast(after.least)
	}
	if lo > hi {
		return earliest, latest
	}
	// Only a confirmed time may be a lower bound, or a device could make its
	// network sign a stamp from the future.
	return max(earliest, min(lo, arrival.Earliest)), hi
}

func (d DeviceTimes) stated(token *Reading, arrival Reading) (earliest, latest int64) {
	accuracy := d.Accuracy.Milliseconds() + 1
	earliest, latest = unbounded, arrival.Latest
	age, hasAge := between(d.ObservedAt, d.SentAt)
	if hasAge {
		latest -= max(0, age.least-accuracy-drift(age.least))
		earliest = arrival.Earliest - age.most - accuracy - drift(age.most)
	}
	if since, ok := between(d.TokenAt, d.ObservedAt); ok && token != nil {
		earliest = token.Earliest + since.least - accuracy - drift(since.least)
	}
	if earliest > latest || age.most+accuracy < 0 {
		return causal(nil, arrival)
	}
	return min(earliest, arrival.Earliest), latest
}

// A span bounds the difference of two readings of a device's clock, in milliseconds.
type span struct{ least, most int64 }

func (s span) wild() bool { return s.least > maxSpan.Milliseconds() }

// between allows for readings that were cut short or rounded: two that both end
// in whole seconds may be up to a second nearer, or further, than they look.
func between(from, to time.Time) (s span, given bool) {
	if from.IsZero() || to.IsZero() {
		return span{}, false
	}
	grain := time.Second
	for grain > time.Millisecond && (from.Nanosecond()%int(grain) != 0 || to.Nanosecond()%int(grain) != 0) {
		grain /= 10
	}
	apart := to.Sub(from) // saturates at 292 years
	s = span{apart.Milliseconds() - grain.Milliseconds(), apart.Milliseconds() + grain.Milliseconds()}
	return s, true
}

// atLeast returns the least that an era advances while a steady clock advances by ms.
func atLeast(ms int64) int64 {
	return max(ms, 0) * (1e6 - DriftPPM) / (1e6 + DevicePPM)
}

// drift returns the most that an era gains or loses in ms of true time.
func drift(ms int64) int64 { return max(ms, -ms)*DriftPPM/1e6 + 1 }
