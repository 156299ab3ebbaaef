package coalesce

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadersShareOnlyJudgementsThatBeganAfterTheyAsked(t *testing.T) {
	for name, c := range map[string]struct {
		share time.Duration // of the time, at most one part in so many is spent judging
	}{"in turns": {share: 3}, "one at a time": {share: 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const readers, cost = 1000, 10 * time.Millisecond
				var g Group[string, int64]
				if c.share > 1 {
					g.Turns = make(Turns, 1)
				}
				var writes, judged atomic.Int64
				judge := func(ctx context.Context) (int64, error) {
					seen := writes.Load()
					judged.Add(1)
					time.Sleep(cost)
					return seen, ctx.Err()
				}
				start := time.Now()
				var wg sync.WaitGroup
				for range readers {
					wg.Go(func() {
						mine := writes.Add(1)
						if seen, _ := g.Do(t.Context(), "bridge", judge); seen < mine {
							t.Errorf("a read after write %d saw only %d", mine, seen)
						}
					})
					time.Sleep(time.Millisecond)
				}
				wg.Wait()
				if busy := time.Duration(judged.Load()) * cost; busy > time.Since(start)/c.share+cost {
					t.Errorf("judging took %v of %v", busy, time.Since(start))
				}
				if synctest.Wait(); len(g.next) > 0 {
					t.Errorf("it still holds %d questions", len(g.next))
				}
			})
		})
	}
}

func TestWorkGoesOnUntilItsLastCallerHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Group[string, bool]
		var calls atomic.Int64
		work := func(ctx context.Context) (bool, error) {
			calls.Add(1)
			select {
			case <-time.After(10 * time.Second):
				return true, nil
			case <-ctx.Done():
				return false, ctx.Err()
			}
		}
		var wg sync.WaitGroup
		ask := func(patience, takes time.Duration, want error) {
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				start := time.Now()
				if answered, err := g.Do(ctx, "bridge", work); !errors.Is(err, want) || answered != (want == nil) || time.Since(start) != takes {
					t.Errorf("with %v to wait: %v, %v after %v", patience, answered, err, time.Since(start))
				}
			})
			synctest.Wait()
		}
		ask(time.Second, time.Second, context.DeadlineExceeded)     // its work ends with it
		ask(2*time.Second, 2*time.Second, context.DeadlineExceeded) // its work is the next one's too
		ask(time.Minute, 11*time.Second, nil)
		time.Sleep(3 * time.Second)
		ask(time.Second, time.Second, context.DeadlineExceeded) // its work never begins
		wg.Wait()
		if synctest.Wait(); calls.Load() != 2 {
			t.Errorf("%d calls began, want 2", calls.Load())
		}
	})
}
