package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBulkWorkYieldsItsCoreButNotForGood(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			const longestJob = 500 * time.Millisecond
			cores := 1 + int(seed%3)
			pool, start := &corePool{free: cores}, time.Now()
			var held atomic.Int32
			var turns [precedences]atomic.Int32
			var workers sync.WaitGroup
			for n := range uint64(8) {
				workers.Go(func() {
					for rng := rand.New(rand.NewPCG(seed, n)); time.Since(start) < time.Minute; {
						work, asked := bulkWork, time.Now()
						if n > 0 {
							work = precedence(rng.IntN(int(bulkWork)))
						}
						if pool.await(work); int(held.Add(1)) > cores || work == bulkWork && time.Since(asked) > longestYield+2*longestJob {
							t.Errorf("seed %d: work %d waited %v, and %d of %d cores are held", seed, work, time.Since(asked), held.Load(), cores)
						}
						turns[work].Add(1)
						time.Sleep(time.Duration(1 + rng.Int64N(int64(longestJob))))
						held.Add(-1)
						pool.giveBack()
					}
				})
			}
			if workers.Wait(); 3*turns[bulkWork].Load() > turns[urgentWork].Load() || pool.free != cores {
				t.Errorf("seed %d: bulk work had %d turns, urgent work %d, and %d cores are free", seed, turns[bulkWork].Load(), turns[urgentWork].Load(), pool.free)
			}
		})
	}
}

func TestARushLastsAsLongAsItsWorkAndNotForEver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var r rush
		after := func(d time.Duration, want bool) {
			t.Helper()
			if time.Sleep(d); r.merging() != want {
				t.Errorf("after %v, merging is %t", d, !want)
			}
		}
		r.hold()()
		after(0, false)
		r.prolong()
		release := r.hold()
		after(2*rushEnds, true)
		release()
		after(rushFades/2, true)
		after(rushFades, false)
		r.prolong()
		defer r.hold()()
		after(longestRush, false)
	})
}
