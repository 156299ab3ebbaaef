// Package fairshare keeps one source from taking what others need, and those limits from costing a warning.
package fairshare

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"entente/internal/record"
)

const (
	// leastShare is how many bytes any source may take of what has run short.
	leastShare = 16 << 10
	// leastCost is what the shortest report is taken to cost: about a new name's memory.
	leastCost = 512
	// A source's grace is so many bytes at once, and then leastCost a second.
	graceBytes = 128 * leastCost
)

// A Grace lets a source that has reached a limit go on warning, slowly. Its zero value is ready for concurrent use.
type Grace struct {
	limiters sync.Map // by source; only those that have reached a limit have one
}

// Allow reports whether a warning may pass a limit now. If not, it will within a minute, unless others of its source do.
func (g *Grace) Allow(source string, r *record.Record) bool {
	limiter, known := g.limiters.Load(source)
	if !known {
		limiter, _ = g.limiters.LoadOrStore(source, rate.NewLimiter(leastCost, graceBytes))
	}
	// One report may meet several limits.
	return limiter.(*rate.Limiter).AllowN(time.Now(), min(max(sizeOf(r), leastCost), graceBytes/4))
}

// sizeOf returns about how many bytes a record takes before it is packed.
func sizeOf(r *record.Record) int {
	const numbers = 32
	bytes := numbers + len(r.Thing) + len(r.Attribute) + len(r.Value.Text)
	if r.Extra != nil {
		for _, field := range r.Extra.Fields() {
			bytes += len(*field)
		}
	}
	return bytes
}
