package watch

import (
	"fmt"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// A watcher that was offered a record before it was recalled waits for it, and gets no import point in that partition.
// Only a new watch replaces the offers. But any source can have a record recalled, so a watch lasts for a while first.

// noteRecalled takes what the watcher has been offered of a partition.
func (e *export) noteRecalled(p record.Partition, offered frontier.Frontier) {
	e.retracted = e.retracted || offered.Overlaps(e.Logs.Recalled(p).Spans()...)
}

func (e *export) unlessRetracted(began time.Time) error {
	const shortestWatch = 30 * time.Second
	if e.retracted && time.Since(began) > shortestWatch {
		return fmt.Errorf("%w: %s no longer offers all that it did", rpc.ErrUnavailable, e.Name)
	}
	return nil
}
