package verdict

import (
	"cmp"
	"math/big"
	"math/bits"
	"slices"
	"strings"

	"entente/internal/record"
	"entente/internal/treaty"
)

// A caution places a value in the order from most to least cautious. Only
// texts that the rule does not list can share one: see compareText.
type caution struct {
	minor       int64
	tier, major int16
}

const (
	tierHazard = iota
	tierNumber
	tierText
	tierBool
	tierClear
)

func (a caution) compare(b caution) int {
	switch {
	case a.tier != b.tier:
		return int(a.tier - b.tier)
	case a.major != b.major:
		return int(a.major - b.major)
	default:
		return cmp.Compare(a.minor, b.minor)
	}
}

func compareText(a, b *record.Value) int { return strings.Compare(a.Text, b.Text) }

func compareCaution(r *treaty.Rule, a, b *record.Value) int {
	return cmp.Or(cautionOf(r, a).compare(cautionOf(r, b)), compareText(a, b))
}

var powersOfTen = func() (p [record.MaxDigits + 1]int64) {
	p[0] = 1
	for i := 1; i < len(p); i++ {
		p[i] = 10 * p[i-1]
	}
	return p
}()

func cautionOf(r *treaty.Rule, v *record.Value) caution {
	if v.Kind == record.Number {
		return cautionOfNumber(r, v)
	}
	if i := slices.Index(r.Clear, *v); i >= 0 {
		return caution{tier: tierClear, major: int16(i)}
	}
	if i := slices.Index(r.Hazards, *v); i >= 0 {
		return caution{tier: tierHazard, major: int16(i)}
	}
	if v.Kind == record.Bool {
		return caution{tier: tierBool, minor: -v.Mant}
	}
	return caution{tier: tierText}
}

// cautionOfNumber splits a number into the place of its first digit and its
// digits padded to full length, which compare exactly as the numbers do.
func cautionOfNumber(r *treaty.Rule, v *record.Value) caution {
	if v.Mant == 0 {
		return caution{tier: tierNumber}
	}
	size := abs(v.Mant)
	digits := bits.Len64(uint64(size)) * 1233 >> 12 // 1233/4096 is just under log10(2)
	if digits < record.MaxDigits && size >= powersOfTen[digits] {
		digits++
	}
	digits = min(digits, record.MaxDigits)
	c := caution{size * powersOfTen[record.MaxDigits-digits], tierNumber, v.Exp + int16(digits) + 2*record.MaxExp}
	if (v.Mant > 0) != r.LowIsCautious {
		c.major, c.minor = -c.major, -c.minor
	}
	return c
}

func isHazard(r *treaty.Rule, v *record.Value) bool {
	if v.Kind == record.Number {
		return r.HazardAt != nil && cautionOfNumber(r, v).compare(cautionOfNumber(r, r.HazardAt)) <= 0
	}
	return slices.Contains(r.Hazards, *v)
}

// wholeInHundredths is 100 percent, in the hundredths of TolerancePercent.
const wholeInHundredths = 100_00

// agrees reports whether x agrees with v. The percentage is of v.
func agrees(r *treaty.Rule, x, v *record.Value) bool {
	if x.Kind != record.Number || v.Kind != record.Number {
		return *x == *v
	}
	exp := min(x.Exp, v.Exp, r.Tolerance.Exp)
	a, okA := scaled(x, exp)
	b, okB := scaled(v, exp)
	tolerance, okT := scaled(&r.Tolerance, exp)
	if !okA || !okB || !okT {
		return agreesAtAnySize(r, x, v, exp)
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

func agreesAtAnySize(r *treaty.Rule, x, v *record.Value, exp int16) bool {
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
