// Package fairshare keeps one source from taking what others need, and those limits from costing a warning.
package fairshare

import (
	"hash/maphash"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/entente/internal/model/record"
)

const (
	// leastShare is how many bytes any source may take of what has run short.
	leastShare = 16 << 10
	// leastCost is what the shortest report is taken to cost: about a new name's memory.
	leastCost = 512
	// A source's grace is so many bytes at once, and then leastCost a second.
	graceBytes = 128 * leastCost
	// A report may meet so many limits, and pays at the first.
	mostLimits = 4
	// remembered is how many of the reports that have passed are known again.
	remembered = 1 << 18
)

// A Grace lets a source that has reached a limit go on warning, slowly. Its zero value is ready for concurrent use.
type Grace struct {
	mu       sync.Mutex
	limiters map[purse]*rate.Limiter // only those sources that have reached a limit have any
	passes   map[uint64]uint8        // by the hash of a report
}

// A report that is sent again takes room again, so it pays too, but not out of what new warnings need.
type purse struct {
	source  string
	resends bool
}

var graceSeed = maphash.MakeSeed()

// hashOf leaves out the teller, which a report may not have yet.
func hashOf(source string, r *record.Record) uint64 {
	type report struct {
		source, thing, attribute string
		value                    record.Value
		seq                      uint64
		observedAt               int64
	}
	return maphash.Comparable(graceSeed, report{source, r.Thing, r.Attribute, r.Value, r.Seq, r.ObservedAt})
}

// Allow reports whether a warning may pass a limit now. If not, it will within a minute, unless others of its source do.
func (g *Grace) Allow(source string, r *record.Record) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.passes == nil || len(g.passes) >= remembered {
		g.passes = map[uint64]uint8{}
	}
	report := hashOf(source, r)
	passes := g.passes[report]
	if (passes == 0 || passes == mostLimits) && !g.limiter(purse{source, passes > 0}).AllowN(time.Now(), min(max(sizeOf(r), leastCost), graceBytes/4)) {
		return false
	}
	g.passes[report] = min(passes+1, mostLimits)
	return true
}

func (g *Grace) limiter(p purse) *rate.Limiter {
	if g.limiters == nil {
		g.limiters = map[purse]*rate.Limiter{}
	}
	if g.limiters[p] == nil {
		g.limiters[p] = rate.NewLimiter(leastCost, graceBytes)
	}
	return g.limiters[p]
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
