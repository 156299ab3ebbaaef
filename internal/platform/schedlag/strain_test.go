package schedlag

import (
	"testing"
	"time"
)

func TestLastingDelayIsStrainAndOnePauseIsNot(t *testing.T) {
	defer late.Store(0)
	for _, step := range []struct {
		lateness time.Duration
		times    int
		want     bool
	}{{time.Minute, 1, false}, {time.Millisecond, 30, false}, {45 * time.Millisecond, 20, true}, {0, 1, true}, {0, 10, false}} {
		for range step.times {
			note(step.lateness)
		}
		if High() != step.want {
			t.Errorf("after %d timers that were %v late, the mean is %v", step.times, step.lateness, Late())
		}
	}
}

func TestAPauseStretchesWithLatenessBetweenItsBounds(t *testing.T) {
	defer late.Store(0)
	const ms = time.Millisecond
	for lateness, want := range map[time.Duration]time.Duration{0: 250 * ms, 2 * ms: 250 * ms, 5 * ms: 625 * ms, 200 * ms: time.Second} {
		if late.Store(int64(lateness)); Stretch(250*ms, time.Second) != want || Stretch(time.Minute, time.Second) != time.Minute {
			t.Errorf("at %v late, the pause is %v, and not %v", lateness, Stretch(250*ms, time.Second), want)
		}
	}
}
