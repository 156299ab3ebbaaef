package admission

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The pretend store does its calls in turn, 20 in the time in which one lingers, and is offered five times that.
func TestCallsThatWaitForEachOtherLetFewMoreIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lingers, each = 200 * time.Millisecond, 10 * time.Millisecond
		b, end := NewBrisk(64, 2048, lingers), time.Now().Add(time.Minute)
		var mu sync.Mutex
		var all sync.WaitGroup
		busyUntil, longest, done := time.Now(), time.Duration(0), 0
		for i := 0; time.Now().Before(end); i++ {
			all.Go(func() {
				leave, err := b.Enter(t.Context(), strconv.Itoa(i))
				if err != nil {
					return
				}
				defer leave()
				mu.Lock()
				took := max(time.Until(busyUntil), 0) + each
				busyUntil, longest, done = time.Now().Add(took), max(longest, took), done+1
				mu.Unlock()
				time.Sleep(took)
			})
			time.Sleep(each / 5)
		}
		if all.Wait(); longest > 4*time.Second || done < 6000 {
			t.Errorf("%d of a possible 6,000 calls were done, and one took %v", done, longest)
		}
	})
}
