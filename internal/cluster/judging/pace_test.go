package judging

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// rush sends a pretend store 500 records every 2 ms for a minute, but for the rests that it asks for.
// It returns the longest round of judging, and the records a second that got in.
func rush(t *testing.T, followed bool, perRound, perRecord time.Duration) (longest time.Duration, rate int64) {
	synctest.Test(t, func(t *testing.T) {
		var p Pacer
		var backlog atomic.Int64
		var rounds sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		rounds.Go(func() {
			p.Run(ctx, func() {
				took := perRound + time.Duration(backlog.Swap(0))*perRecord
				longest = max(longest, took)
				time.Sleep(took)
			})
		})
		for began := time.Now(); time.Since(began) < time.Minute; rate += 500 {
			if followed {
				p.Followed()
			}
			backlog.Add(500)
			time.Sleep(2*time.Millisecond + p.Uploaded(500))
		}
		cancel()
		rounds.Wait()
	})
	return longest, rate / 60
}

func TestUploadsGetInAsFastAsTheyCanBeJudgedPromptly(t *testing.T) {
	for _, c := range []struct {
		perRound, perRecord, longest time.Duration
		least                        int64
	}{
		{0, time.Microsecond, time.Second, 240_000}, // it can judge all that it can save
		{20 * time.Millisecond, 20 * time.Microsecond, time.Second, 40_000},
		{20 * time.Millisecond, 100 * time.Microsecond, 1500 * time.Millisecond, 8_000},
		{2 * time.Second, 10 * time.Microsecond, 2500 * time.Millisecond, 2_000}, // no round can be prompt
	} {
		if longest, rate := rush(t, true, c.perRound, c.perRecord); longest > c.longest || rate < c.least {
			t.Errorf("at %v a round and %v a record, %d got in a second, and a round took %v", c.perRound, c.perRecord, rate, longest)
		}
	}
}

func TestAStoreThatNobodyFollowsHoldsUpNoUpload(t *testing.T) {
	if longest, rate := rush(t, false, 0, time.Millisecond); longest > 0 || rate < 250_000 {
		t.Errorf("%d got in a second, and a round took %v", rate, longest)
	}
}
