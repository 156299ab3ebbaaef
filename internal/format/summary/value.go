package summary

import (
	"math/bits"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
)

type valueModel struct {
	rules  [mostKinds][mostAttributes]*rule
	truth  arith.Bit
	others lexicon // the texts of values of later kinds
	other  ladder
	whole  arith.Signed
}

const (
	distances = 6 // in time from the value before; 0 for the first in its row
	mostWords = 6 // later words share the last one's contexts
	sizes     = 16
)

// A valueRule is what one attribute's values have been like.
type valueRule struct {
	words    lexicon
	sameWord [mostWords][distances][3]arith.Bit
	word     [mostWords]ladder

	// A number is coded as a whole number of units, and then any finer digits.
	unit    int // a power of ten
	tooFine int // how many numbers in a row have had a coarser unit, or if negative a finer one
	finer   ladder
	first   arith.Signed
	step    [sizes][distances]*arith.Signed
}

// A lastValue is what a row's earlier entries have said.
type lastValue struct {
	word    int // its number, or 0
	text    string
	units   int64
	unit    int
	numbers int
}

func (b *body) value(v *record.Value, r *rule, last *lastValue, gapBits, class int) {
	far := min(1+gapBits/2, distances-1)
	switch v.Kind {
	case record.Text:
		was := min(last.word, mostWords-1)
		if last.word > 0 && b.Bit(&r.sameWord[was][far][min(class, 2)], v.Text == last.text) {
			b.spend(len(last.text))
		} else {
			last.text, last.word = b.word(&r.words, &r.word[was], v.Text)
		}
		v.Text = last.text
		b.ends("words")
	case record.Number:
		b.decimal(v, &r.valueRule, last, far)
		b.ends("numbers")
	case record.Bool:
		v.Mant = int64(one(b.Bit(&b.truth, v.Mant == 1)))
	case record.Withdrawn:
	default:
		v.Text, _ = b.word(&b.others, &b.other, v.Text)
	}
}

// inUnits splits a number's size into whole units and some finer digits. It returns -1 of those if it cannot.
func inUnits(size uint64, exp, unit int) (units uint64, finer int, rest uint64) {
	switch shift := exp - unit; {
	case size == 0:
		return 0, 0, 0
	case shift < -mostDigits || shift > mostDigits || shift >= 0 && size >= powers[mostDigits-shift]:
		return 0, -1, 0
	case shift >= 0:
		return size * powers[shift], 0, 0
	default:
		return size / powers[-shift], -shift, size % powers[-shift]
	}
}

func (b *body) decimal(v *record.Value, r *valueRule, last *lastValue, far int) {
	size, finer, rest := inUnits(uint64(max(v.Mant, -v.Mant)), int(v.Exp), r.unit)
	if finer = b.small(&r.finer, (finer+mostDigits+2)%(mostDigits+2)); finer > mostDigits {
		v.Mant, v.Exp = b.Signed(&b.whole, v.Mant), int16(b.Signed(&b.whole, int64(v.Exp)))
		r.unit = int(v.Exp)
		return
	}
	// A negative number's units are one lower, so that it has a sign even with none.
	units := int64(size) ^ -int64(one(v.Mant < 0))
	if guess := last.units; last.numbers > 0 && last.unit == r.unit {
		length := min(bits.Len64(uint64(max(guess, -guess))), sizes-1)
		units = guess + b.Signed(made(&r.step[length][far]), units-guess)
	} else {
		units = b.Signed(&r.first, units)
	}
	last.units, last.unit, last.numbers = units, r.unit, last.numbers+1
	size = uint64(units ^ units>>63)
	mant := int64(size*powers[finer] + b.Uniform(rest, powers[finer]))
	*v = record.NumberValue(mant*(1|units>>63), int16(r.unit-finer))
	r.adapt(size, finer)
}

// adapt moves the unit toward the last digit that most numbers have. A float's many digits do not count.
func (r *valueRule) adapt(units uint64, finer int) {
	const fewDigits, coarserAfter, finerAfter = 6, 6, 2
	switch {
	case finer > fewDigits && units > 0 || finer == 0 && units == 0:
	case finer > 0:
		r.tooFine = min(r.tooFine, 0) - 1
	case units%10 == 0:
		r.tooFine = max(r.tooFine, 0) + 1
	default:
		r.tooFine = 0
	}
	if move := one(r.tooFine == coarserAfter) - one(r.tooFine == -finerAfter); move != 0 {
		r.unit, r.tooFine = min(max(r.unit+move, -record.MaxExp), record.MaxExp), 0
	}
}
