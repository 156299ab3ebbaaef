package column

import (
	"math/bits"

	"example.org/entente/internal/model/record"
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

func (s slots) of(tick int64) uint8 {
	return uint8(min(max((tick-s.start)>>(s.shift&63), 0), slotCount-1))
}

// A memory holds the last decimal or word of one fact in each slot.
type memory struct {
	filled uint32
	values [slotCount]int64
}

func (m *memory) put(slot uint8, v int64) {
	m.filled |= 1 << (slot % slotCount)
	m.values[slot%slotCount] = v
}

// nearest returns how far it is to the nearest filled slot, the earlier on a
// tie, and the value there. An empty memory returns slotCount and 0. It takes
// no branch, because none of them could be predicted.
func (m *memory) nearest(slot uint8) (steps int, v int64) {
	back := bits.LeadingZeros32(m.filled << (^slot % slotCount))
	ahead := bits.TrailingZeros32(m.filled >> (slot % slotCount))
	forward := (ahead - back) >> 8
	return back + (ahead-back)&forward, m.values[(int(slot)-back+(ahead+back)&forward)&(slotCount-1)]
}

// wordContexts picks the stream for a word by the steps to the one that
// predicts it: none to predict it, under 2, under 6, or more.
var wordContexts = func() (contexts [2 * slotCount]uint8) {
	for steps := range slotCount {
		contexts[steps] = uint8(1 + bitIf(steps >= 2) + bitIf(steps >= 6))
	}
	return contexts
}()

// decimalContexts picks the stream for a decimal's error by its word context
// and the bits in its prediction, because the error grows with both.
var decimalContexts = func() (contexts [1 + distances][128]uint8) {
	for distance := range distances {
		for length := range 65 {
			contexts[1+distance][length] = uint8(1 + distance*magnitudes + min(max(length-8, 0)/2, magnitudes-1))
		}
	}
	return contexts
}()

func wordContext(steps int) stream { return stream(wordContexts[steps&(2*slotCount-1)]) }

func decimalContext(steps int, guess int64) stream {
	return stream(decimalContexts[wordContext(steps)&3][bitLen(zigzag(guess))])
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
