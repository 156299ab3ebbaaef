package column

import (
	"math/bits"

	"entente/internal/record"
)

// A fact's values are either decimals, whole multiples of a power of ten that
// is the fact's scale, or words, indexes into the page's list of values. Either
// is predicted from the report on the same fact that is nearest in time.

const (
	slotCount  = 32
	distances  = 3
	magnitudes = 4
)

// slots divide the time that a body covers.
type slots struct {
	start int64
	shift uint
}

func (s slots) of(tick int64) uint {
	return uint(min(max((tick-s.start)>>(s.shift&63), 0), slotCount-1))
}

// A memory holds the last decimal or word of one fact in each slot.
type memory struct {
	filled uint32
	values [slotCount]int64
}

func (m *memory) put(slot uint, v int64) {
	m.filled |= 1 << (slot % slotCount)
	m.values[slot%slotCount] = v
}

var distanceContexts = [slotCount + 1]uint8{1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 0}

// nearest returns the value in the nearest filled slot, the earlier on a tie,
// and a class for its distance from 1 to 3. An empty memory returns 0 and 0.
func (m *memory) nearest(slot uint) (v int64, distance stream) {
	back := uint(bits.LeadingZeros32(m.filled << (^slot % slotCount)))
	ahead := uint(bits.TrailingZeros32(m.filled >> (slot % slotCount)))
	at := slot - back
	if ahead < back {
		at = slot + ahead
	}
	if v = m.values[at%slotCount]; m.filled == 0 {
		v = 0
	}
	return v, stream(distanceContexts[min(back, ahead)])
}

// decimalContext picks the stream for a decimal's error, which grows with its
// size and with the time from the report that predicted it.
func decimalContext(guess int64, distance stream) stream {
	magnitude := stream(min(max(bitLen(zigzag(guess))-8, 0)/2, magnitudes-1))
	return max((distance-1)*magnitudes+magnitude+1, 0)
}

// scaleOf returns the least exponent among a fact's numbers, or false if most
// of its values are not numbers.
func scaleOf(fact []record.Record) (scale int16, ok bool) {
	scale, numbers := record.MaxExp, 0
	for i := range fact {
		if v := &fact[i].Value; v.Kind == record.Number {
			if numbers++; v.Mant != 0 {
				scale = min(scale, v.Exp)
			}
		}
	}
	if scale == record.MaxExp {
		scale = 0
	}
	return scale, 2*numbers > len(fact)
}

// decimalOf returns v as a multiple of ten to the scale, if that has 18 digits or fewer.
func decimalOf(v *record.Value, scale int16) (int64, bool) {
	n, exp := v.Mant, v.Exp
	for ; n != 0 && exp > scale; exp-- {
		if n <= -1e17 || n >= 1e17 {
			return 0, false
		}
		n *= 10
	}
	return n, v.Kind == record.Number
}

func (w *writer) literal(v record.Value) {
	switch w.byte(pageLiteral, byte(v.Kind)); v.Kind {
	case record.Number, record.Bool:
		w.signed(pageLiteral, v.Mant)
		w.signed(pageLiteral, int64(v.Exp))
	default:
		w.text(pageText, "", v.Text)
	}
}

func (r *reader) literal() record.Value {
	v := record.Value{Kind: record.Kind(r.byte(pageLiteral))}
	switch v.Kind {
	case record.Number, record.Bool:
		v.Mant = r.signed(pageLiteral)
		v.Exp = int16(unzigzag(uint64(r.count(pageLiteral, 2*record.MaxExp))))
	default:
		v.Text = r.text(pageText, "")
	}
	if !v.Canonical() {
		r.fail(errRange)
	}
	return v
}
