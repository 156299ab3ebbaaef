package tables

import (
	"errors"
	"sync"
	"time"
)

const (
	// keptFor is how long an unused table is kept. One may wait that long for a summary to cross a thin link.
	keptFor = 20 * time.Minute
	// inUseFor is how long after its last use a table gives way to no other, so that two cannot keep displacing each other.
	inUseFor = 30 * time.Second
)

// ErrNoRoom means that tables in use leave too little memory for another.
var ErrNoRoom = errors.New("no room for another table of sources")

// A Key names a table in a Cache. One partner's is never shown to another.
type Key struct {
	Origin, Importer string
	Name             Name
	Withheld         string // at the origin, the kinds that the importer could not have when it was made
}

// A Cache keeps tables within some memory. It is safe for concurrent use.
type Cache struct {
	Limit int // bytes

	mu   sync.Mutex
	held map[Key]*entry
}

type entry struct {
	*Table
	used time.Time
}

// Get returns a table, or nil. It counts as a use.
func (c *Cache) Get(k Key) *Table {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.held[k]
	if e == nil {
		return nil
	}
	e.used = time.Now()
	return e.Table
}

// Put keeps a table, or returns ErrNoRoom.
func (c *Cache) Put(k Key, t *Table) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.held, k)
	if c.sweep(keptFor)+t.memory() > c.Limit && c.sweep(inUseFor)+t.memory() > c.Limit {
		return ErrNoRoom
	}
	if c.held == nil {
		c.held = map[Key]*entry{}
	}
	c.held[k] = &entry{t, time.Now()}
	return nil
}

// Sweep drops the tables that have long been unused, and returns the memory that the others hold.
func (c *Cache) Sweep() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sweep(keptFor)
}

func (c *Cache) sweep(idle time.Duration) (memory int) {
	for k, e := range c.held {
		if time.Since(e.used) > idle {
			delete(c.held, k)
		} else {
			memory += e.memory()
		}
	}
	return memory
}
