package host

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

// Each round's works wait for one another, so none may be queued behind another.
func TestAllWorkRunsAtOnceAndOnlyOnce(t *testing.T) {
	KeepGoroutines()
	t.Cleanup(func() {
		idle.Lock()
		defer idle.Unlock()
		idle.kept, idle.workers = false, nil
	})
	random := rand.New(rand.NewPCG(5, 6))
	for round := range 200 {
		var begun, ended sync.WaitGroup
		var runs atomic.Int64
		n := 1 + random.IntN(300)
		begun.Add(n)
		ended.Add(n)
		for range n {
			Go(func() { runs.Add(1); begun.Done(); begun.Wait(); ended.Done() })
		}
		if ended.Wait(); runs.Load() != int64(n) {
			t.Fatalf("round %d: %d of %d ran", round, runs.Load(), n)
		}
	}
}
