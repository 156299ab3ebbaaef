package timeline

import (
	"time"

	"example.org/entente/internal/model/record"
)

// DevicePPM bounds how far a steady device's clock runs from true time.
const DevicePPM = 20_000

// maxSpan is the longest that two readings of one boot may lie apart. Further
// apart, the clock was reset or set, whatever the device says of itself.
const maxSpan = 366 * 24 * time.Hour

// aheadMS is how far in the future a date may lie, and still be taken to mean now.
const aheadMS = 60_000

// DeviceTimes is what a device says of one report, by its own clock. A zero
// time is one that it did not give.
type DeviceTimes struct {
	// Steady says that the clock never steps within this boot. It may stand still.
	Steady bool
	// TokenAt is when the device got its token, and SentAt when it sent the report.
	TokenAt, ObservedAt, SentAt time.Time
	// TokenLost says that it sent a token which proves nothing, as one from before a gap does. The report may then be of any age.
	TokenLost bool
	// Warns says that the report is a warning, which a slow clock must not make look old.
	Warns bool
	// Dated says that ObservedAt is a date from some other clock, for which nobody
	// vouches. The token was held before the device was handed the report.
	Dated bool
	// Accuracy, if positive, is the sender's word that ObservedAt is a date that is
	// right to within this much. The report may then be older than the token, as a row
	// of a file is. It takes the place of Steady and Dated.
	Accuracy time.Duration
	// Age is how long before ObservedAt the thing was seen, to within a tenth.
	Age time.Duration
}

// leastAge is the slack with which a verdict compares the stamps of one boot.
const leastAge = 10 * time.Second

// Backdated reports whether the report says when its thing was seen, which may be long before it was told.
func (d DeviceTimes) Backdated() bool {
	return d.Aged() || !d.ObservedAt.IsZero() && (d.Dated || d.Accuracy > 0)
}

// Aged reports whether it says so by an age.
func (d DeviceTimes) Aged() bool { return d.Age > leastAge }

// Bracket returns an interval that holds the true time of a report, in the era
// of arrival, which was read after the report came. The token is nil, or was
// held by the device before it made the report. No wall clock is believed alone:
// differences between the device's own readings count, a date is placed by two
// clocks, and readings that cannot all be true narrow nothing.
func Bracket(token *Reading, arrival Reading, device DeviceTimes) record.Stamp {
	return (*Order)(nil).Bracket("", token, arrival, device)
}

// Bracket is the function of that name for a network whose timeline may have lost time, which a device's clock has counted.
func (o *Order) Bracket(network string, token *Reading, arrival Reading, device DeviceTimes) record.Stamp {
	if token != nil && (token.Era != arrival.Era || token.Earliest > arrival.Latest) {
		token, device.TokenLost = nil, true
	}
	var earliest, latest int64
	switch {
	case device.Accuracy > 0:
		earliest, latest = device.stated(token, arrival)
	case device.Dated && !device.ObservedAt.IsZero():
		earliest, latest = device.dated(token, arrival)
	default:
		earliest, latest = device.timed(token, arrival)
	}
	era := EraKey{network, arrival.Era}
	if token != nil && earliest > token.Earliest {
		earliest = max(earliest-o.LostSince(era, token.Earliest), token.Earliest)
	}
	age := device.Age.Milliseconds()
	earliest, latest = earliest-age-age/10, latest-age+age/10
	// A date has been placed by its label too, which a standstill makes late, but only one of that era.
	if device.Accuracy == 0 || age > 0 || latest < 0 {
		latest = min(latest+o.LostSince(era, latest), arrival.Latest)
	}
	stamp := record.Stamp{Era: arrival.Era, Earliest: TickAtOrBefore(earliest), Latest: TickAtOrAfter(latest)}
	if !stamp.Bounded() {
		return stamp.Unbound(device.wait(token, arrival, latest))
	}
	return stamp
}

// Fickle reports whether an earlier try could have given the report a lower earliest, or none. Readings that
// cannot be true at one try may pass at the next, and a retry must not come to look newer than its first copy.
func Fickle(token *Reading, device DeviceTimes, stamp record.Stamp) bool {
	switch {
	case token != nil && (device.ObservedAt.IsZero() || device.TokenAt.IsZero() && device.SentAt.IsZero()):
		return true // nothing would show that this try has a newer token than the first
	case device.ObservedAt.IsZero() || device.Steady && !device.TokenAt.IsZero() && !device.Dated && device.Accuracy == 0:
		return false // a steady clock is taken at its word
	case token == nil:
		return stamp.Bounded()
	}
	return Bracket(token, Reading{Era: token.Era, Earliest: token.Earliest, Latest: token.Earliest}, device).Start() < stamp.Start()
}

// EndsLate reports whether a report's stamp may end well after it was made, though its device has a clock. Beside a higher number,
// a retry would then look like a report from after a restart. A steady clock is believed if it accounts for the time since the token.
func EndsLate(token *Reading, arrival Reading, device DeviceTimes) bool {
	until := device.ObservedAt
	if device.Steady && !device.SentAt.IsZero() {
		until = device.SentAt
	}
	counted, given := between(device.TokenAt, until)
	return token != nil && (!given || arrival.Latest-token.Earliest > counted.most+counted.most*DevicePPM/1e6+leastAge.Milliseconds())
}

const unbounded = -MaxMS

func causal(token *Reading, arrival Reading) (earliest, latest int64) {
	if token == nil {
		return unbounded, arrival.Latest
	}
	return token.Earliest, arrival.Latest
}

// timed reads the device's own clock. Of a steady one it uses only "at least this long
// passed", which stays true through a freeze. Any other can only take the token away.
func (d DeviceTimes) timed(token *Reading, arrival Reading) (earliest, latest int64) {
	earliest, latest = causal(token, arrival)
	before, hasBefore := between(d.TokenAt, d.ObservedAt)
	after, _ := between(d.ObservedAt, d.SentAt)
	lo, hi := earliest+atLeast(before.least), latest-atLeast(after.least)
	if before.most < 0 {
		// The device says that it got the token after the report. Its other readings may still hold.
		earliest = unbounded
	} else if !hasBefore && token != nil && hi < earliest {
		// It has held the report for longer than the token has existed, or its clock has stepped.
		return causal(nil, arrival)
	} else if !hasBefore && token != nil && d.SentAt.IsZero() && d.predates(*token) {
		// Nothing relates its reading to the token but the date, by which the token was fetched later. Or its clock is slow.
		return causal(nil, arrival)
	}
	if !d.Steady || after.most < 0 || before.wild() || after.wild() {
		return earliest, latest
	}
	if earliest == unbounded {
		return unbounded, hi
	}
	if lo > hi {
		return earliest, latest
	}
	// Only a confirmed time may be a lower bound, or a device could make its
	// network sign a stamp from the future.
	return max(earliest, min(lo, arrival.Earliest)), hi
}

// dated starts from the stamp that the report would have had without its date, and
// lowers it to that date by the device's clock and by the network's.
func (d DeviceTimes) dated(token *Reading, arrival Reading) (earliest, latest int64) {
	since, ok := between(d.TokenAt, d.ObservedAt)
	if token == nil || !ok {
		return causal(nil, arrival)
	}
	label, _ := between(arrival.Era.Label(0), d.ObservedAt)
	if elapsed := arrival.Latest - token.Earliest; label.least > arrival.Latest+aheadMS && since.least > elapsed+aheadMS {
		return causal(nil, arrival) // by both clocks it has yet to happen, so it may be of any age
	}
	return min(token.Earliest, token.Earliest+since.least-drift(since.least), label.least), arrival.Latest
}

// stated places a date twice, by the sender's clock and by the network's labels, and
// covers both places. The stamp is then true if either clock is right.
func (d DeviceTimes) stated(token *Reading, arrival Reading) (earliest, latest int64) {
	accuracy := d.Accuracy.Milliseconds() + 1
	earliest, latest = unbounded, arrival.Latest
	if age, ok := between(d.ObservedAt, d.SentAt); ok {
		latest -= age.least - accuracy - drift(age.least)
		earliest = arrival.Earliest - age.most - accuracy - drift(age.most)
	}
	if since, ok := between(d.TokenAt, d.ObservedAt); ok && token != nil {
		earliest = token.Earliest + since.least - accuracy - drift(since.least)
	}
	if earliest > latest {
		return causal(nil, arrival)
	}
	if label, ok := between(arrival.Era.Label(0), d.ObservedAt); ok {
		earliest, latest = min(earliest, label.least-accuracy), max(latest, label.most+accuracy)
	}
	if earliest > arrival.Latest {
		return causal(nil, arrival) // by both clocks it has yet to happen
	}
	return min(earliest, arrival.Earliest), min(latest, arrival.Latest)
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
