package judging

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBackgroundWorkRestsThroughAFloodAndNoLonger(t *testing.T) {
	t.Parallel()
	const flood, ever = 2 * floodRate, 24 * time.Hour
	for name, c := range map[string]struct {
		wanted, lasts, rests time.Duration
		rate, afterwards     int64
	}{
		"a short rest":             {wanted: 7 * time.Second, rests: 7 * time.Second},
		"steady writes":            {wanted: time.Hour, afterwards: floodRate / 2, rests: usualRest},
		"a burst":                  {wanted: 2 * time.Second, rate: flood, lasts: ever, rests: 2 * time.Second},
		"a flood without end":      {wanted: 7 * time.Second, rate: flood, lasts: ever, rests: floodRest},
		"a flood that ends":        {wanted: time.Hour, rate: flood, lasts: time.Minute, rests: time.Minute + 5*time.Second},
		"a flood that only slows":  {wanted: 10 * time.Minute, rate: flood, lasts: time.Minute, afterwards: floodRate / 2, rests: floodRest},
		"a flood that ends lately": {wanted: time.Hour, rate: flood, lasts: 9 * time.Minute, afterwards: 500, rests: 9*time.Minute + 5*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			s := New(Config{Appended: func() int64 {
				first := min(time.Since(began), c.lasts)
				return c.rate*int64(first.Seconds()) + c.afterwards*int64((time.Since(began)-first).Seconds())
			}})
			if !s.Rest(t.Context(), c.wanted) || time.Since(began) != c.rests {
				t.Errorf("%s: it rested for %v, want %v", name, time.Since(began), c.rests)
			}
		})
	}
}
