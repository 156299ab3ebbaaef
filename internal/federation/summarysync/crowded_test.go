package summarysync

import (
	"testing"
	"time"
)

func TestACrowdedStoreExcusesASlowRateUnlessItStaysFarTooSlow(t *testing.T) {
	for _, c := range []struct {
		crowded, wait time.Duration
		worth         bool
	}{{0, time.Minute, true}, {time.Second, time.Hour, false}, {time.Hour, 4 * time.Minute, false}, {2 * time.Minute, 6 * time.Minute, true}} {
		f := Forecast{Bytes: 1 << 30, Partitions: 256, Rate: 1 << 30 / c.wait.Seconds(), Measured: settled, Crowded: c.crowded}
		if got := (Limits{}).Worth(f); got != c.worth {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
