package recode

import (
	"math/bits"

	"example.org/entente/internal/model/record"
)

var powersOfTen = func() (p [record.MaxDigits + 1]int64) {
	p[0] = 1
	for i := 1; i < len(p); i++ {
		p[i] = 10 * p[i-1]
	}
	return p
}()

// A decimal is a number as whole units of its attribute's scale, which can be guessed,
// and any further digits, which cannot.
type decimal struct {
	units, fraction int64
	places          int // of the fraction
}

// mostUnits leaves room to keep a mean in sixteenths.
const mostUnits = 1e16

func decimalOf(v record.Value, scale int16) (d decimal, ok bool) {
	places := int(scale) - int(v.Exp)
	switch {
	case v.Kind != record.Number:
		return d, false
	case v.Mant == 0:
		return d, true
	case abs(int64(places)) > record.MaxDigits:
		return d, false
	case places <= 0:
		return decimal{units: v.Mant * powersOfTen[-places]}, abs(v.Mant) < mostUnits/powersOfTen[-places]
	}
	d = decimal{v.Mant / powersOfTen[places], v.Mant % powersOfTen[places], places}
	if d.fraction < 0 {
		d.units, d.fraction = d.units-1, d.fraction+powersOfTen[places]
	}
	return d, abs(d.units) < mostUnits
}

// scalesOf chooses each attribute's scale from its first numbers: their usual last digit, or their sixth if they have more.
func scalesOf(reports []report) map[string]int16 {
	const sample, digits = 63, 6
	exps := map[string][]int64{}
	for _, r := range reports {
		if v := r.Value; v.Kind == record.Number && v.Mant != 0 && len(exps[r.Attribute]) < sample {
			for ; abs(v.Mant) >= powersOfTen[digits]; v.Exp++ {
				v.Mant /= 10
			}
			exps[r.Attribute] = append(exps[r.Attribute], min(int64(v.Exp), record.MaxExp))
		}
	}
	scales := make(map[string]int16, len(exps))
	for attribute, some := range exps {
		scales[attribute] = int16(median(some))
	}
	return scales
}

// number codes a decimal: as a change from the fact's recent numbers, or after a jump as it is.
func (c *bodyCoder) number(d decimal, f *fact, h *habit, attribute, lapse int) record.Value {
	m, guess := &c.m.content, (f.mean+8)>>4
	if f.drift > 0 {
		guess = f.last
	}
	if f.weight == 0 || c.Bit(&m.jumps[f.weight][lapse], abs(d.units-guess) > abs(guess)/8+2) {
		d.units = c.Signed(&m.level[attribute%attributeKinds], d.units)
		f.mean, f.weight = d.units<<4, 1
	} else {
		size := uint64(abs(guess))
		halfOctaves := bits.Len64(size * size)
		if size >= 1<<12 {
			halfOctaves = 12 + bits.Len64(size)
		}
		d.units = guess + c.Signed(&m.change[min(f.weight-1, 2)][min(halfOctaves, 31)], d.units-guess)
		f.drift += int64(bits.Len64(uint64(abs(d.units-(f.mean+8)>>4))) - bits.Len64(uint64(abs(d.units-f.last))))
		f.weight = min(f.weight+1, mostTrust)
		f.mean += (d.units<<4 - f.mean) / int64(f.weight)
	}
	f.last = d.units
	d.places = c.below(&m.decimals[one(h.decimals)], d.places, len(powersOfTen))
	h.decimals = d.places > 0
	unit := powersOfTen[d.places]
	v := record.NumberValue(d.units*unit+int64(c.Uniform(uint64(d.fraction), uint64(unit))), c.scales[attribute]-int16(d.places))
	require(v.Canonical(), "a number is not canonical")
	return v
}
