package quota_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/quota"
)

// The model charges the most by which any stretch that ends now has outrun its renewal.
func TestARenewalChargesWhatAnyStretchOfTimeHasNotRenewed(t *testing.T) {
	t.Parallel()
	const day = quota.RenewalPeriod / 365
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 0))
		limit := 1 + rng.Int64N(100)
		var r quota.Renewal
		var admitted []int64 // the day of each
		for today := int64(0); today < 2000; {
			days := rng.Int64N(1 << rng.IntN(10))
			r, today = r.After(time.Duration(days)*day, int64(len(admitted)), limit), today+days
			for n := rng.IntN(1 << rng.IntN(8)); n > 0 && r.Used(int64(len(admitted))) < limit; n-- {
				admitted = append(admitted, today)
			}
			var owed int64 // in 365ths
			for i, since := range admitted {
				owed = max(owed, int64(len(admitted)-i)*365-(today-since)*limit)
			}
			if used := r.Used(int64(len(admitted))); used*365 < owed || used*365 > owed+365 || used > limit {
				t.Fatalf("seed %d, day %d: %d of %d are used, and the model has %.2f", seed, today, used, limit, float64(owed)/365)
			}
		}
	}
}
