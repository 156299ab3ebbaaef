package timeline

import (
	"math"
	"time"
)

// An Instant is a moment on one network's timeline. The zero Instant is none.
type Instant struct {
	EraKey
	MS int64 // since the era's zero
}

// IsZero reports whether there is no instant.
func (t Instant) IsZero() bool { return t.Network == "" }

// Label returns the time to show for it.
func (t Instant) Label() time.Time { return t.Era.Label(time.Duration(t.MS) * time.Millisecond) }

// A Present tells which instants may have passed, by one reading of the time. The zero Present
// has no reading, and takes none to have passed. It is not safe for concurrent use, but may be copied.
type Present struct {
	Now   Instant
	Order *Order

	recent [2]struct { // most facts lie in one era of each of two networks
		from     EraKey
		relation *Relation
	}
}

// Earliest returns the least that the present era can read at an instant. That is math.MinInt64 if the
// instant is of an era that is not related to the present one, or lies before a gap of unknown length.
func (p *Present) Earliest(t Instant) int64 {
	if p.recent[0].from != t.EraKey {
		if p.recent[0], p.recent[1] = p.recent[1], p.recent[0]; p.recent[0].from != t.EraKey {
			p.recent[0].from, p.recent[0].relation = t.EraKey, p.Order.Relation(t.EraKey, p.Now.EraKey)
		}
	}
	if ms, related := p.recent[0].relation.Floor(t.MS); related {
		return ms
	}
	return math.MinInt64
}

// MayBePast reports whether an instant is not provably still to come.
func (p *Present) MayBePast(t Instant) bool {
	return !p.Now.IsZero() && !t.IsZero() && p.Earliest(t) <= p.Now.MS
}
