package record

import "slices"

// Most records' keys and texts are within these.
const shortKey, shortText = 72, 32

const spellingSize = sumWords + shortKey + 2*shortText

// A spelling is what a short record's Sum hashes.
type spelling [spellingSize]byte

// A Summer finds the Sums of many records of one fact, in buffers that it reuses.
type Summer struct {
	spelt [2]spelling
	sums  []Sum
}

// Sums returns each record's Sum, until the next call, and their total.
func (s *Summer) Sums(fact []Record) (each []Sum, total Sum) {
	if len(fact) > cap(s.sums) {
		s.sums = slices.Grow(s.sums[:0], len(fact))
	}
	each = s.sums[:len(fact)]
	text := len(appendText(appendText(s.spelt[0][:sumWords], fact[0].Thing), fact[0].Attribute))
	if len(fact) > 1 {
		appendText(appendText(s.spelt[1][:sumWords], fact[0].Thing), fact[0].Attribute)
	}
	for i := 0; i < len(fact); i++ {
		if i += sumKernel(fact[i:], &each[i], &total, &s.spelt, text); i < len(fact) {
			each[i] = fact[i].Sum()
			total = total.Plus(each[i])
		}
	}
	return each, total
}
