package admission

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const work = 100 * time.Millisecond

// crowd has callers work until ctx ends, and return when they are told to. It counts what they do.
func crowd(ctx context.Context, all *sync.WaitGroup, p *Pool, callers int, source func(int) string) (done, refused *atomic.Int64) {
	done, refused = new(atomic.Int64), new(atomic.Int64)
	for i := range callers {
		all.Go(func() {
			for ctx.Err() == nil {
				pass, err := p.Enter(ctx, source(i), 1)
				if full, ok := errors.AsType[Full](err); ok {
					refused.Add(1)
					time.Sleep(full.RetryAfter)
				} else if err == nil {
					time.Sleep(work)
					pass.Leave()
					done.Add(1)
				}
			}
		})
	}
	return done, refused
}

func TestOneSourceCannotMakeAnotherWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		p := New(10)
		done, _ := crowd(ctx, &all, p, 1000, func(int) string { return "greedy" })
		for range 100 {
			time.Sleep(work)
			pass, err := p.TryEnter("crew", 1)
			if err != nil {
				t.Fatal(err)
			}
			pass.Leave()
		}
		stop()
		if all.Wait(); done.Load() < 450 {
			t.Errorf("the greedy source did %d, and half the pool would do 500", done.Load())
		}
		if len(p.shares) != 0 || p.used != 0 || p.waiting != 0 || p.turns.Len() != 0 {
			t.Errorf("after everyone has gone, the pool is %+v", p)
		}
	})
}

func TestSourcesThatWaitTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 100*work)
		defer stop()
		var all sync.WaitGroup
		p := New(1)
		greedy, _ := crowd(ctx, &all, p, 100, func(int) string { return "greedy" })
		crew, refused := crowd(ctx, &all, p, 2, func(int) string { return "crew" })
		if all.Wait(); crew.Load() < 45 || greedy.Load() < 45 || refused.Load() > 0 {
			t.Errorf("of 100 turns, 100 callers got %d, and 2 got %d with %d refusals", greedy.Load(), crew.Load(), refused.Load())
		}
	})
}

func TestACrowdKeepsThePoolFullAndIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 600*work)
		defer stop()
		var all sync.WaitGroup
		p := New(10)
		done, refused := crowd(ctx, &all, p, 2000, strconv.Itoa)
		time.Sleep(300 * work)
		var quick atomic.Int64
		for i := range 100 {
			all.Go(func() {
				start := time.Now()
				if pass, err := p.Enter(ctx, "late"+strconv.Itoa(i), 1); err == nil {
					pass.Leave()
				} else if time.Since(start) == 0 {
					quick.Add(1)
				}
			})
		}
		if all.Wait(); done.Load() < 5900 || refused.Load() > 5*done.Load() || quick.Load() < 80 {
			t.Errorf("did %d of a possible 6000, with %d refusals; %d of 100 latecomers were refused at once", done.Load(), refused.Load(), quick.Load())
		}
	})
}

func TestACallerThatGoesGivesUpItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(1)
		first, _ := p.Enter(t.Context(), "a", 100)
		ctx, leave := context.WithTimeout(t.Context(), time.Second)
		defer leave()
		if _, err := p.Enter(ctx, "b", 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a caller that went got %v", err)
		}
		first.Leave()
		if _, err := p.TryEnter("c", 1); err != nil {
			t.Error(err)
		}
	})
}

func TestANewcomerWaitsForNoRoundOfTheGreedy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		p := New(10)
		crowd(ctx, &all, p, 150, func(i int) string { return strconv.Itoa(i % 50) })
		time.Sleep(10 * work)
		for range 20 {
			start := time.Now()
			pass, err := p.Enter(ctx, "crew", 1)
			if err != nil || time.Since(start) > work {
				t.Fatalf("waited %v, where a round of the others takes %v: %v", time.Since(start), 5*work, err)
			}
			pass.Leave()
			time.Sleep(work / 3)
		}
		stop()
		all.Wait()
	})
}

func TestCallsThatLingerMakeWayUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := NewBrisk(2, 6, work), time.Now()
		var leaves []func()
		for i := range 6 {
			leave, err := b.Enter(t.Context(), strconv.Itoa(i))
			if want := time.Duration(i/2) * work; err != nil || time.Since(start) != want {
				t.Fatalf("call %d got in after %v, not %v: %v", i, time.Since(start), want, err)
			}
			leaves = append(leaves, leave)
		}
		if _, err := b.Enter(t.Context(), "late"); !errors.As(err, new(Full)) {
			t.Errorf("a seventh got %v", err)
		}
		for _, leave := range leaves {
			leave()
		}
		if synctest.Wait(); b.atWork.used != 0 || b.inside.used != 0 {
			t.Errorf("%d are at work and %d inside, after all have left", b.atWork.used, b.inside.used)
		}
	})
}

func TestCallersThatComeStraightBackAreRefusedOnlySoOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, seconds = 500, 10
		ctx, stop := context.WithTimeout(t.Context(), seconds*time.Second)
		defer stop()
		var all sync.WaitGroup
		var done, refused atomic.Int64
		p := New(2)
		for range callers {
			all.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					if pass, err := p.Enter(ctx, "loop", 1); err != nil {
						refused.Add(1)
					} else {
						time.Sleep(work)
						pass.Leave()
						done.Add(1)
					}
				}
			})
		}
		if all.Wait(); refused.Load() > 2*seconds*(callers+quickRefusals) || done.Load() < 90 {
			t.Errorf("%d calls were refused, and %d of a possible 100 were done", refused.Load(), done.Load())
		}
	})
}
