package differences

import (
	"container/list"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/store"
)

// A reader that has stopped waiting must find the failure when it asks again, or it is told for ever that the comparison goes on.
func TestAFailedComparisonStandsForFourTimesAsLongAsItTook(t *testing.T) {
	for took, stands := range map[time.Duration]time.Duration{time.Second: 4 * time.Second, 10 * time.Second: 40 * time.Second, 5 * time.Minute: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s := &Service{changes: changeCache{limit: 1 << 20, batches: map[batchKey]*list.Element{}, used: list.New()}}
			failed := &batch{batchKey: batchKey{when: string(wire.MustMarshal(past.When{}))}}
			e := s.changes.used.PushFront(failed)
			s.changes.batches[failed.batchKey] = e
			s.changes.fill(e, nil, errors.New("the records cannot be told apart"), 1<<10, took)
			if got := time.Until(failed.retry); got != stands {
				t.Fatalf("a failure that took %s stands for %s, want %s", took, got, stands)
			}
			time.Sleep(stands - time.Millisecond)
			if s.batch(t.Context(), store.Shard{}, past.When{}, Position{}, 1<<10, true) != failed {
				t.Errorf("a comparison that failed after %s is begun again within %s", took, stands)
			}
		})
	}
}
