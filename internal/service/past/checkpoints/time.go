package checkpoints

import (
	"cmp"
	"math"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

const (
	// LookEvery is how often a store looks whether a checkpoint is due.
	LookEvery = time.Second
	// CallTimeout bounds the calls that make one, and so the time from the reading of its ranges to its date.
	CallTimeout = 10 * time.Second
)

// A Time is one on this network's own timeline.
type Time struct {
	_   struct{} `cbor:",toarray"`
	Era record.Era
	MS  int64
}

// Label returns the time to show for it.
func (t Time) Label() time.Time { return t.Era.Label(time.Duration(t.MS) * time.Millisecond) }

// Compare orders times by era, and then within it.
func (t Time) Compare(u Time) int { return cmp.Or(cmp.Compare(t.Era, u.Era), cmp.Compare(t.MS, u.MS)) }

// TimeOf returns the time by which all that an entry tells of had come.
func TimeOf(r *record.Record) Time {
	return Time{Era: r.Stamp.Era, MS: int64(r.Stamp.Latest) * timeline.TickMS}
}

// MayPrecede reports whether some of what an entry tells of may have come before a time.
func MayPrecede(r *record.Record, t Time) bool {
	return r.Stamp.Earliest == record.NoEarliest || Time{Era: r.Stamp.Era, MS: int64(r.Stamp.Earliest) * timeline.TickMS}.Compare(t) < 0
}

// ByTime orders entries by their dates.
func ByTime(a, b record.Record) int {
	return cmp.Or(TimeOf(&a).Compare(TimeOf(&b)), cmp.Compare(a.Seq, b.Seq))
}

// EndOfTime is later than any other, and stands for the present.
var EndOfTime = Time{Era: math.MaxUint64}

// LongAfter reports whether more lies between two times than between a checkpoint's reading of its ranges and its date.
func LongAfter(at, t Time) bool { return at.Era > t.Era || at.MS-t.MS > CallTimeout.Milliseconds() }

// ReadAfter reports whether a checkpoint of some date read its ranges from a majority after a time. One at an era's zero read only a disk.
func ReadAfter(at, t Time) bool { return LongAfter(at, t) && at.MS > 0 }

// NoLaterThan returns a store's own estimate of a time, unless an agreed one that is no earlier shows it to be well ahead.
// An estimate is, after hours in which the store has not heard the time, or if its clock is fast.
func (t Time) NoLaterThan(agreed Time) Time {
	if t.Era == agreed.Era && t.MS > agreed.MS+2*timeline.TickMS {
		return Time{Era: t.Era, MS: agreed.MS + timeline.TickMS}
	}
	return t
}
