package judging

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodLastsThroughAStallAndEndsInALull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var f flood
		var count int64
		for _, step := range []struct {
			what    string
			rate    int64
			lasting time.Duration
			want    bool
		}{
			{"steady writes", floodRate / 2, 10 * time.Minute, false},
			{"a burst", 5 * floodRate, 3 * time.Second, false},
			{"a pause", 0, 3 * time.Second, false},
			{"a small flood", 5 * floodRate, 5 * time.Second, true},
			{"a short lull", 0, 3 * time.Second, false},
			{"a large flood", 10 * floodRate, time.Minute, true},
			{"a stall", 0, 20 * time.Second, true},
			{"a slower spell", floodRate / 2, time.Minute, true},
			{"half an hour in all", 10 * floodRate, 28 * time.Minute, false},
			{"the break", 10 * floodRate, floodBreak, true},
			{"a lull", 500, longestLull, false},
		} {
			for range step.lasting / time.Second {
				time.Sleep(time.Second)
				count += step.rate
				f.lasts(count)
			}
			if f.lasts(count) != step.want {
				t.Errorf("after %s, it is %t that a flood lasts", step.what, !step.want)
			}
		}
	})
}
