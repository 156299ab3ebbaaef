package picture

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/format/answer"
)

func TestReadersShareOnlyJudgementsThatBeganAfterTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, cost = 1000, 10 * time.Millisecond
		all := newCoalescer()
		all.turns = make(chan struct{}, 1)
		var writes, judged atomic.Int64
		judge := func() ([]answer.Verdict, error) {
			seen := int(writes.Load())
			judged.Add(1)
			time.Sleep(cost)
			return []answer.Verdict{{NextOffset: seen}}, t.Context().Err()
		}
		start := time.Now()
		var wg sync.WaitGroup
		for range readers {
			wg.Go(func() {
				mine := int(writes.Add(1))
				if verdicts, _ := all.share(question{}, judge); verdicts[0].NextOffset < mine {
					t.Errorf("a read after write %d saw only %d", mine, verdicts[0].NextOffset)
				}
			})
			time.Sleep(time.Millisecond)
		}
		wg.Wait()
		if busy := time.Duration(judged.Load()) * cost; busy > time.Since(start)/3+cost {
			t.Errorf("judging took %v of %v", busy, time.Since(start))
		}
	})
}
