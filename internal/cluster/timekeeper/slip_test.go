package timekeeper

import (
	"testing"
	"time"
)

func TestTheSlipFollowsMostWallClocksWhileTheyAreAheadOfTheLabels(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		time.Sleep(5 * time.Second)
		for _, step := range []struct {
			store      int
			skew, slip time.Duration
		}{{0, time.Hour, 0}, {1, 40 * time.Minute, 40 * time.Minute}, {0, -time.Hour, 0}, {1, -time.Hour, 0}} {
			w.locked(func() { stores[step.store].skew = step.skew })
			time.Sleep(time.Minute)
			if slip := time.Duration(w.order().Slip(stores[0].now().era)) * time.Millisecond; (slip - step.slip).Abs() > time.Second {
				t.Errorf("after %+v the slip is %v", step, slip)
			}
		}
		w.sites[0].wantEras(1)
	})
}
