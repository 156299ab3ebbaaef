package progress

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMeterCountsAnothersStepsOnlyWhileItFollowsThat(t *testing.T) {
	var m, other Meter
	other.Step()
	stop := m.Follow(&other)
	other.Step()
	m.Step()
	during := m.Steps()
	stop()
	other.Step()
	if during != 2 || m.Steps() != 2 {
		t.Errorf("it counts %d steps and then %d, want 2 and 2", during, m.Steps())
	}
}

func TestPatienceLastsForAsLongAsTheWorkMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var outer Meter
		ctx, cancel := WithPatience(With(t.Context(), &outer), 8*time.Second)
		defer cancel()
		for range 100 {
			time.Sleep(6 * time.Second)
			Of(ctx).Step()
		}
		if ctx.Err() != nil || outer.Steps() != 100 {
			t.Fatalf("after 100 steps the context has %v, and its caller has seen %d", ctx.Err(), outer.Steps())
		}
		last := time.Now()
		<-ctx.Done()
		if waited := time.Since(last); waited < 8*time.Second || waited > 9*time.Second || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("it ended %v after the last step, with %v", waited, context.Cause(ctx))
		}
	})
}
