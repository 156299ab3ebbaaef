package picture

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/timeline"
)

// A Clock is all that decided which facts were overdue in a read: its time, and the crossings.
// The zero Clock is that of a read with no time.
type Clock struct {
	Frame
	MS int64
}

// A Frame is an era of the reader's network, and a digest of the policy, whose crossings relate it to the others.
type Frame struct {
	Era    record.Era
	Policy uint32
}

func (v View) clock() Clock {
	if v.present.Now.IsZero() {
		return Clock{}
	}
	return Clock{Frame{v.present.Now.Era, digestOf(v.edition)}, v.present.Now.MS}
}

func digestOf(e *edition) uint32 {
	sum := e.fingerprint.hash
	for kind, mark := range e.policy.Sharing {
		if mark.Partial {
			sum += xxh3.HashString(kind)
		}
	}
	digest := uint32(sum)&^allPartial | 1
	if e.policy.Sharing[sharing.EveryKind].Partial {
		digest |= allPartial
	}
	return digest
}

// allPartial is the bit of a Frame's Policy which says that every kind was partial. The policies that follow keep no trace of that.
const allPartial = 2

// remarkedSince returns the test for things that may have become partial since an earlier read, or ceased to be.
func (v View) remarkedSince(c Clock) func(thing string) bool {
	now := v.edition.policy.Sharing
	if c.Policy == v.clock().Policy {
		return func(string) bool { return false }
	}
	then := v.read.picture.former.where(func(e *edition) bool { return digestOf(e) == c.Policy })
	return func(thing string) bool {
		if then == nil {
			return c.Policy&allPartial != 0 || now.Of(thing).Ruled
		}
		return then.policy.Sharing.Of(thing).Partial != now.Of(thing).Partial
	}
}

// presentAt returns the time of an earlier read, or nil if its crossings are forgotten.
func (v View) presentAt(c Clock) *timeline.Present {
	then := timeline.Present{Now: timeline.Instant{EraKey: timeline.EraKey{Network: v.present.Now.Network, Era: c.Era}, MS: c.MS}, Order: v.present.Order}
	if c.Policy == v.clock().Policy {
		return &then
	}
	e := v.read.picture.former.where(func(e *edition) bool { return digestOf(e) == c.Policy })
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
	return lull{v.clock().Frame, math.MinInt64, math.MaxInt64, 0, v.generation}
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
	if l := v.read.lull.Load(); l != nil && l.generation == v.generation && l.changes <= v.feed.Changes && l.holds(then) && l.holds(v.clock()) {
		return *l
	}
	return v.newLull()
}
