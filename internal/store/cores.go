package store

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
)

// bulkCores leaves a share of the store's cores to writes and reads, unless it has too few to spare one.
func (c Config) bulkCores() int {
	cores := cmp.Or(c.Cores, runtime.GOMAXPROCS(0))
	return max((3*cores+1)/4, min(cores, 3))
}

// packCores is lower still, as joining blocks takes some 100 MB a core.
func (c Config) packCores() int { return min(c.bulkCores(), 6) }

// A precedence orders the work that waits for a core.
type precedence int

const (
	urgentWork precedence = iota
	// Verdicts go before the rest of an import. Readers wait for them.
	verdictWork
	bulkWork
	precedences
)

// longestYield is how long bulk work lets other work go first. A summary's patches and verdicts would otherwise keep its history out for good.
const longestYield = 2 * time.Second

// A corePool hands out the cores that bulk work may use: by precedence, and then in order of asking.
type corePool struct {
	reserve func() (release func()) // of memory, for the work on one core

	mu      sync.Mutex
	free    int
	waiting [precedences][]chan struct{}
	yielded time.Time // when bulk work was first passed over since it last had a core, or zero
}

func (c *corePool) take(lane frontier.Lane) (done func()) {
	if lane.Plain() == frontier.Urgent {
		return c.takeFor(urgentWork)
	}
	return c.takeFor(bulkWork)
}

// takeFor waits for a core. The same goroutine must give it back.
func (c *corePool) takeFor(work precedence) (done func()) {
	c.await(work)
	release := c.reserve()
	end := schedlag.Bulk()
	return func() { end(); release(); c.giveBack() }
}

func (c *corePool) await(work precedence) {
	c.mu.Lock()
	if c.free > 0 {
		c.free--
		c.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	c.waiting[work] = append(c.waiting[work], turn)
	c.mu.Unlock()
	<-turn
}

func (c *corePool) giveBack() {
	c.mu.Lock()
	defer c.mu.Unlock()
	work := precedence(slices.IndexFunc(c.waiting[:], func(queue []chan struct{}) bool { return len(queue) > 0 }))
	switch {
	case work < 0:
		c.free++
		return
	case work == bulkWork || !c.yielded.IsZero() && time.Since(c.yielded) >= longestYield:
		work, c.yielded = bulkWork, time.Time{}
	case len(c.waiting[bulkWork]) > 0 && c.yielded.IsZero():
		c.yielded = time.Now()
	}
	close(c.waiting[work][0])
	c.waiting[work] = c.waiting[work][1:]
}

// busy waits for a core for work that has no lane.
func (s *Store) busy() (done func()) { return s.cores.take(frontier.Bulk) }

// busyWith is busy for work on a span. Small work does not queue behind large.
func (s *Store) busyWith(span frontier.Span) (done func()) {
	if span.Len() < logstore.SmallBlock {
		return func() {}
	}
	return s.cores.take(span.Log.Lane)
}
