package judging

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
)

func TestThoseWhoWantOnePartitionJudgedHoldOneCore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var held atomic.Int32
		s := New(Config{ToJudge: func() func() { held.Add(1); return func() { held.Add(-1) } }})
		part := picture.New(verdict.NewPolicy(verdict.Basis{})).Partition(0)
		done := s.coreIfBehind(0, part)
		var wg sync.WaitGroup
		for range 2 {
			wg.Go(func() { s.coreIfBehind(0, part)() })
		}
		if synctest.Wait(); held.Load() != 1 {
			t.Errorf("%d cores are held", held.Load())
		}
		part.Settle()
		done()
		wg.Wait()
	})
}

func TestVerdictsWaitForABacklogAndNotForEver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{})
		deferredFor := func(more, merging bool) time.Duration {
			start := time.Now()
			s.Merging = func() bool { return merging }
			for s.Expect(0, more); s.defers(0); {
				time.Sleep(time.Second)
			}
			return time.Since(start)
		}
		got := []time.Duration{deferredFor(true, false), deferredFor(true, true), deferredFor(false, true)}
		if want := []time.Duration{leastDeferral, longestDeferral, 0}; !slices.Equal(got, want) {
			t.Errorf("they waited %v, want %v", got, want)
		}
	})
}
