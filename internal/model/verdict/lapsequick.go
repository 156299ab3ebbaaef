package verdict

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// IsNeeded says what a Lapser would of a claim that y supersedes, if one look at the fact's claims can tell.
// Their Spread must not be Long. That spares most young facts a Lapser, which reads every teller's names.
func IsNeeded(x, y *Claim, n int, at func(i int) *Claim) (needed, known bool) {
	switch {
	case x.Lineage != FirstHand || !x.mayLapse():
		return false, true
	case y.Teller != x.Teller || !y.mayLapse() || !isWord(&x.Value) || !isWord(&y.Value):
		return false, false
	}
	// y follows all that x does, so x can only be the first of its word.
	week, tied := x.endWeek(), false
	for i := range n {
		z := at(i)
		if z == nil || z.Value.Kind != x.Value.Kind || z.Lineage != FirstHand || z == x || z.Stamp.Era > x.Stamp.Era || z.Value.Kind != record.Number && z.Value != x.Value {
			continue
		}
		if end := z.endWeek(); end > week || z.Stamp.Era == x.Stamp.Era && end == week && z.Stamp.Latest < x.Stamp.Latest ||
			z.Teller.Level != x.Teller.Level || z.Teller.Network != x.Teller.Network || z.Place() != x.Place() || !z.mayLapse() {
			continue
		}
		if z.Stamp.Era != x.Stamp.Era || z.Stamp.Latest != x.Stamp.Latest {
			return false, true
		}
		tied = true
	}
	return true, !tied && (n <= mostWords || !hasManyWords(n, at))
}

// hasManyWords reports whether some claims may have more words than a group remembers.
func hasManyWords(n int, at func(i int) *Claim) bool {
	words := make([]record.Value, 0, mostWords)
	for i := range n {
		if z := at(i); z != nil && z.Value.Kind != record.Number && !slices.Contains(words, z.Value) {
			if words = append(words, z.Value); len(words) == mostWords {
				return true
			}
		}
	}
	return false
}
