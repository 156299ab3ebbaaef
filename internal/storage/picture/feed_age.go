package picture

import (
	"encoding/binary"
	"math"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// A Clock is all that decided which facts were overdue in a read: its time, and the crossings.
// The zero Clock is that of a read with no time.
type Clock struct {
	Frame
	MS int64
}

// A Frame is an era of the reader's network, and a digest of the crossings that relate it to the others.
type Frame struct {
	Era   record.Era
	Order uint32
}

func clockOf(p *timeline.Present) Clock {
	if p.Now.IsZero() {
		return Clock{}
	}
	return Clock{Frame{p.Now.Era, digestOfOrder(p.Order)}, p.Now.MS}
}

func digestOfOrder(o *timeline.Order) uint32 {
	digest := o.Digest()
	return binary.BigEndian.Uint32(digest[:]) | 1
}

// presentAt returns the time of an earlier read, or nil if its crossings are forgotten.
func (v View) presentAt(c Clock) *timeline.Present {
	then := timeline.Present{Now: timeline.Instant{EraKey: timeline.EraKey{Network: v.present.Now.Network, Era: c.Era}, MS: c.MS}, Order: v.present.Order}
	if c.Order == clockOf(&v.present).Order {
		return &then
	}
	e := v.read.picture.former.where(func(e *edition) bool { return digestOfOrder(e.policy.Order) == c.Order })
	if e == nil {
		return nil
	}
	then.Order = e.policy.Order
	return &then
}

func (f *formerEditions) where(wanted func(*edition) bool) *edition {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.IndexFunc(f.kept, wanted); i >= 0 {
		return f.kept[i]
	}
	return nil
}

// A lull is a stretch of time in which none of a partition's facts falls due. It spares each poll of the feed a scan of them all.
type lull struct {
	Frame
	from, to   int64  // the last due time before it, and the first after
	changes    uint64 // it holds of the rows that had changed by this count
	generation uint64
}

func (v View) newLull() lull {
	return lull{clockOf(&v.present).Frame, math.MinInt64, math.MaxInt64, 0, v.generation}
}

func (l *lull) holds(c Clock) bool { return c.Frame == l.Frame && l.from <= c.MS && c.MS < l.to }

// exclude shortens the lull so that it leaves out a due time, and still holds the present.
func (l *lull) exclude(now *timeline.Present, due timeline.Instant) {
	if due.IsZero() || now.Now.IsZero() {
		return
	}
	if at := now.Earliest(due); at <= now.Now.MS {
		l.from = max(l.from, at)
	} else {
		l.to = min(l.to, at)
	}
}

// lullSince returns what is known of a lull that holds both an earlier read and this one.
func (v View) lullSince(then Clock) lull {
	if l := v.read.lull.Load(); l != nil && l.generation == v.generation && l.changes <= v.feed.Changes && l.holds(then) && l.holds(clockOf(&v.present)) {
		return *l
	}
	return v.newLull()
}
