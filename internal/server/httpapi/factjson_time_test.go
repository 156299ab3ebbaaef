package httpapi

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestACalendarSpellsTimesAsTheStandardLibraryDoes(t *testing.T) {
	var days calendar
	rng := rand.New(rand.NewPCG(1, 2))
	at := time.Unix(0, 0)
	for range 20_000 {
		if rng.IntN(8) == 0 {
			at = time.Unix(rng.Int64N(260e9)-7e9, 0)
		}
		at = at.Add(time.Duration(rng.Int64N(int64(6 * time.Hour)))).Truncate([]time.Duration{1, 1e3, 1e6, 250e6, 1e9, time.Hour}[rng.IntN(6)]).UTC()
		if rng.IntN(50) == 0 {
			at = at.In(time.FixedZone("", 3600))
		}
		if got, want := string(days.appendTime(nil, &at)), at.Format(time.RFC3339Nano); got != want {
			t.Fatalf("%s is spelt %s", want, got)
		}
	}
}
