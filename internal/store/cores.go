package store

import (
	"cmp"
	"runtime"
	"sync"

	"entente/internal/frontier"
	"entente/internal/ledger"
)

// bulkCores leaves a share of the store's cores to writes and reads.
func (c Config) bulkCores() int { return (3*cmp.Or(c.Cores, runtime.GOMAXPROCS(0)) + 1) / 4 }

// packCores is lower still, as joining blocks takes some 100 MB a core.
func (c Config) packCores() int { return min(c.bulkCores(), 6) }

// A corePool hands out the cores that bulk work may use: to the urgent lane
// first, and otherwise in order of asking.
type corePool struct {
	reserve func() (release func()) // of memory, for the work on one core

	mu              sync.Mutex
	free            int
	urgent, waiting []chan struct{}
}

func (c *corePool) take(lane frontier.Lane) (done func()) {
	c.await(lane)
	release := c.reserve()
	return func() { release(); c.giveBack() }
}

func (c *corePool) await(lane frontier.Lane) {
	c.mu.Lock()
	if c.free > 0 {
		c.free--
		c.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	if lane == frontier.Urgent {
		c.urgent = append(c.urgent, turn)
	} else {
		c.waiting = append(c.waiting, turn)
	}
	c.mu.Unlock()
	<-turn
}

func (c *corePool) giveBack() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, queue := range []*[]chan struct{}{&c.urgent, &c.waiting} {
		if len(*queue) > 0 {
			close((*queue)[0])
			*queue = (*queue)[1:]
			return
		}
	}
	c.free++
}

// busy waits for a core for work that has no lane.
func (s *Store) busy() (done func()) { return s.cores.take(frontier.Bulk) }

// busyWith is busy for work on a span. Small work does not queue behind large.
func (s *Store) busyWith(span frontier.Span) (done func()) {
	if span.Len() < ledger.SmallBlock {
		return func() {}
	}
	return s.cores.take(span.Log.Lane)
}
