package picture

import (
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/storage/run"
)

// A crowd is a picture's busy facts, up to a number of bytes.
type crowd struct {
	mu          sync.Mutex
	facts       map[run.Key]*busy
	limit, size int
	swept       time.Time
	smallest    int // no fact had fewer claims at the last look
}

// A berth is what a crowd knows of a busy key.
type berth struct {
	bytes atomic.Int64 // as its last user left it

	used         time.Time
	claims, size int
}

// find returns the busy fact of a key, which has so many claims, or nil.
func (c *crowd) find(key run.Key, claims int, admit bool) *busy {
	claimBytes := 72 // until it is known
	if key.Fact {
		claimBytes = 8
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f, now := c.facts[key], time.Now()
	if f == nil {
		if !admit || !c.makeRoom(claims, claims*claimBytes, now) {
			return nil
		}
		f = &busy{turn: make(turn, 1)}
		f.bytes.Store(int64(claims * claimBytes))
		c.facts[run.Key{Thing: strings.Clone(key.Thing), Attribute: strings.Clone(key.Attribute), Fact: key.Fact}] = f
		c.smallest = min(c.smallest, claims)
	}
	size := int(f.bytes.Load())
	c.size, f.size, f.claims, f.used = c.size+size-f.size, size, claims, now
	for c.size > c.limit {
		key, _ := c.least()
		c.evict(key)
	}
	return f
}

// makeRoom turns out facts that are idle, and then those far smaller than a newcomer, as the largest
// are used most. Replacing a fact by its like would cost more than it saves.
func (c *crowd) makeRoom(claims, size int, now time.Time) bool {
	const idle = time.Minute
	if c.size+size > c.limit && now.Sub(c.swept) > idle/16 {
		c.swept = now
		for key, f := range c.facts {
			if now.Sub(f.used) > idle {
				c.evict(key)
			}
		}
	}
	for c.size+size > c.limit && size <= c.limit && claims > 2*c.smallest {
		var key run.Key
		if key, c.smallest = c.least(); claims > 2*c.smallest {
			c.evict(key)
		}
	}
	return c.size+size <= c.limit
}

// least returns the fact with the fewest claims. There is one.
func (c *crowd) least() (least run.Key, claims int) {
	claims = math.MaxInt
	for key, f := range c.facts {
		if f.claims < claims {
			least, claims = key, f.claims
		}
	}
	return least, claims
}

func (c *crowd) evict(key run.Key) {
	c.size -= c.facts[key].size
	delete(c.facts, key)
}
