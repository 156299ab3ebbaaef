package differences

import (
	"container/list"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestComparisonsThatNobodyAsksAfterAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changeCache{idle: 1, batches: map[batchKey]*list.Element{}, used: list.New()}
		var made []string
		ask := func(name string, takes time.Duration) *batch {
			c.mu.Lock()
			defer c.mu.Unlock()
			b := &batch{batchKey: batchKey{when: name}, waiters: 1}
			c.batches[b.batchKey] = c.used.PushFront(b)
			c.start(job{c.used.Front(), func() { time.Sleep(takes); made = append(made, name) }})
			return b
		}
		c.leave(ask("begun", time.Minute), ask("abandoned", 0))
		ask("awaited", 0)
		polled := ask("polled", 0)
		time.Sleep(time.Minute - abandonedAfter/2)
		c.leave(polled)
		time.Sleep(time.Minute)
		c.mu.Lock()
		defer c.mu.Unlock()
		if !slices.Equal(made, []string{"begun", "awaited", "polled"}) || len(c.batches) != 3 || c.idle != 1 {
			t.Errorf("it made %q, and keeps %d, with %d workers idle", made, len(c.batches), c.idle)
		}
	})
}
