package timeline

import (
	"math/rand/v2"
	"testing"
)

// A member has 16 MiB for its statements about the others, in equal shares, and a crossing takes about 600 bytes.
func TestCrossingsTakeManyYearsToFillAnAccountAmongAnyNumber(t *testing.T) {
	const account, each, days, leastYears = 16 << 20, 600, 120, 15
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		others, drift := 3+r.IntN(125), r.Int64N(301)-150
		recorded := []Crossing{met(n1, 0, t1, 0)}
		o := orderOf(recorded...)
		for now := int64(0); now < days*24*hour; now += hour/2 + r.Int64N(hour) {
			if r.IntN(200) == 0 {
				now += r.Int64N(72 * hour) // a cut
			}
			theirs := now + now*drift/1e6
			if c := met(n1, now, t1, theirs); o.WantsAmong(c, others) {
				recorded = append(recorded, c)
				o = orderOf(recorded...)
			}
			// The price: what is known of the other clock is never further out than the step at which a crossing is recorded.
			wantFloor(t, o, n1, now, t1, theirs, TighteningEach.Milliseconds()*int64(others)+200)
		}
		if years := account / others * days / (365 * each * (len(recorded) - 1)); years < leastYears {
			t.Errorf("seed %d: among %d others, %d crossings in %d days fill an account in %d years", seed, others, len(recorded), days, years)
		}
		if !o.WantsAmong(met(n1, 0, t1, 9000), others) || !o.WantsAmong(met(n1, 0, t2, 0), others) {
			t.Errorf("seed %d: a crossing that breaks the cone, or is of a new era, is not wanted", seed)
		}
	}
}
