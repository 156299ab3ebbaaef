package treaty

import (
	"cmp"
	"math/big"
	"math/bits"

	"example.org/entente/internal/model/record"
)

// A magnitude places a value within its tier of caution, lowest first.
type magnitude struct {
	major int16
	minor int64
}

// farthest is beyond the major part of any number.
const farthest = 4 * record.MaxExp

func (a magnitude) compare(b magnitude) int {
	if a.major != b.major {
		return int(a.major - b.major)
	}
	return cmp.Compare(a.minor, b.minor)
}

var powersOfTen = func() (p [record.MaxDigits + 1]int64) {
	p[0] = 1
	for i := 1; i < len(p); i++ {
		p[i] = 10 * p[i-1]
	}
	return p
}()

// magnitudeOf splits a number into the place of its first digit and its digits
// padded to full length, which compare exactly as the numbers do.
func (r *Rule) magnitudeOf(v record.Value) magnitude {
	if v.Mant == 0 {
		return magnitude{}
	}
	size := abs(v.Mant)
	digits := bits.Len64(uint64(size)) * 1233 >> 12 // 1233/4096 is just under log10(2)
	if digits < record.MaxDigits && size >= powersOfTen[digits] {
		digits++
	}
	digits = min(digits, record.MaxDigits)
	m := magnitude{v.Exp + int16(digits) + 2*record.MaxExp, size * powersOfTen[record.MaxDigits-digits]}
	if (v.Mant > 0) != r.LowIsCautious {
		m.major, m.minor = -m.major, -m.minor
	}
	return m
}

// wholeInHundredths is 100 percent, in the hundredths of TolerancePercent.
const wholeInHundredths = 100_00

// Agrees reports whether x agrees with v: they are equal, or are numbers within
// the tolerance and on one side of HazardAt. The percentage is of v.
func (r *Rule) Agrees(x, v *Reading) bool {
	if x.tier != v.tier || !x.IsNumber() {
		return x.Compare(v) == 0
	}
	return r.near(&x.Value, &v.Value)
}

func (r *Rule) near(x, v *record.Value) bool {
	exp := min(x.Exp, v.Exp, r.Tolerance.Exp)
	a, okA := scaled(x, exp)
	b, okB := scaled(v, exp)
	tolerance, okT := scaled(&r.Tolerance, exp)
	if !okA || !okB || !okT {
		return r.nearAtAnySize(x, v, exp)
	}
	gap := abs(a - b)
	gapHigh, gapLow := bits.Mul64(uint64(gap), wholeInHundredths)
	mostHigh, mostLow := bits.Mul64(uint64(abs(b)), uint64(r.TolerancePercent))
	return gap <= tolerance || gapHigh < mostHigh || gapHigh == mostHigh && gapLow <= mostLow
}

// scaled returns a number in units of 10^exp, if that is under 2^62.
func scaled(v *record.Value, exp int16) (int64, bool) {
	shift := int(v.Exp - exp)
	if shift >= len(powersOfTen) {
		return 0, v.Mant == 0
	}
	high, low := bits.Mul64(uint64(abs(v.Mant)), uint64(powersOfTen[shift]))
	return v.Mant * powersOfTen[shift], high == 0 && low < 1<<62
}

func (r *Rule) nearAtAnySize(x, v *record.Value, exp int16) bool {
	whole := func(v *record.Value) *big.Int {
		n := big.NewInt(10)
		return n.Mul(n.Exp(n, big.NewInt(int64(v.Exp-exp)), nil), big.NewInt(v.Mant))
	}
	gap, most := whole(x), whole(v)
	if gap.Sub(gap, most).CmpAbs(whole(&r.Tolerance)) <= 0 {
		return true
	}
	return gap.Mul(gap, big.NewInt(wholeInHundredths)).CmpAbs(most.Mul(most, big.NewInt(int64(r.TolerancePercent)))) <= 0
}

func abs(n int64) int64 { return max(n, -n) }
