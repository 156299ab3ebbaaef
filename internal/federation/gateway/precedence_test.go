package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/route"
)

func TestBacklogGivesWayToHeldLiveAnswers(t *testing.T) {
	for _, c := range []struct {
		name, method       string
		write, asked       time.Duration // how long each live write takes, and when the other call comes
		writes             int
		atLeast, noMoreFor time.Duration
	}{
		{"live answers flow", route.BacklogCall, time.Millisecond, 500 * time.Millisecond, 1000, 0, 0},
		{"one is held", route.BacklogCall, time.Second, 500 * time.Millisecond, 1, 500 * time.Millisecond, 700 * time.Millisecond},
		{"one after another is held", route.BacklogCall, 200 * time.Millisecond, 500 * time.Millisecond, 8, 1100 * time.Millisecond, 1300 * time.Millisecond},
		{"they alone fill the link", route.BacklogCall, time.Second, 500 * time.Millisecond, 60, 2 * time.Second, 2 * time.Second},
		{"their reader has stopped", route.BacklogCall, time.Hour, time.Minute, 1, 0, 0},
		{"other calls never wait", "time/cross", time.Second, 500 * time.Millisecond, 1, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var p precedence
			done := make(chan struct{})
			go func() {
				defer close(done)
				for range c.writes {
					_ = p.send(context.Background(), route.LiveCall, func() error { time.Sleep(c.write); return nil })
				}
			}()
			time.Sleep(c.asked)
			start, wrote := time.Now(), false
			err := p.send(t.Context(), c.method, func() error { wrote = true; return nil })
			if waited := time.Since(start); err != nil || !wrote || waited < c.atLeast || waited > c.noMoreFor {
				t.Errorf("%s: waited %s, wrote %v, error %v", c.name, waited, wrote, err)
			}
			<-done
		})
	}
}
