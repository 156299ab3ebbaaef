package run

import (
	"container/list"
	"sync"
)

// A cache keeps the parts of runs that were used last, up to a number of bytes.
type cache struct {
	mu          sync.Mutex
	limit, size int
	parts       map[partKey]*list.Element
	order       list.List // of *part, the last used first
}

type partKey struct {
	run  uint64
	part int // a page's offset, or one of those below
}

const (
	headPart = -1 - iota
	tellersPart
	notedParts // less the offset of an entry's body; see Noted
)

// partBytes is about what the cache itself takes for a part.
const partBytes = 200

type part struct {
	key   partKey
	value any
	size  int
}

// cached returns a part of a run. Two who miss it at once both load it, so that
// neither waits for the other's disk.
func cached[T any](r *Run, which int, load func() (value T, size int, err error)) (T, error) {
	c, key := &r.dir.cache, partKey{r.serial, which}
	if which == tellersPart {
		c = &r.dir.rolls
	}
	if value := c.get(key); value != nil {
		return value.(T), nil
	}
	value, size, err := load()
	if err == nil {
		c.put(&part{key, value, partBytes + size})
	}
	return value, err
}

func (c *cache) get(key partKey) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.parts[key]
	if e == nil {
		return nil
	}
	c.order.MoveToFront(e)
	return e.Value.(*part).value
}

func (c *cache) put(p *part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.parts == nil {
		c.parts = map[partKey]*list.Element{}
	}
	if c.parts[p.key] == nil {
		c.parts[p.key], c.size = c.order.PushFront(p), c.size+p.size
	}
	for c.size > c.limit {
		c.evict(c.order.Back())
	}
}

func (c *cache) evict(e *list.Element) {
	p := c.order.Remove(e).(*part)
	delete(c.parts, p.key)
	c.size -= p.size
}

func (c *cache) drop(key partKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.parts[key]; e != nil {
		c.evict(e)
	}
}
