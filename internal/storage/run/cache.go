package run

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"
)

// A cache keeps the parts of runs that were used last, up to a number of bytes. Every move of a
// cursor may come here, so it is in shards, which each have a lock and give up their oldest in turn.
type cache struct {
	limit  int64
	size   atomic.Int64
	hand   atomic.Uint32 // the shard that gave up a part last
	shards [1 << shardBits]shard
}

const shardBits = 4

type shard struct {
	mu    sync.Mutex
	parts map[partKey]*list.Element
	order list.List // of *part, the last used first
}

type partKey struct {
	run  uint64
	part int // a page's offset, or one of those below
}

const (
	headPart = -1 - iota
	tellersPart
	notedParts // less the offset of an entry's body; see Noted

	sectionParts = math.MaxInt // less the number of a section of the index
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
func cached[T any](r *Run, c *cache, which int, load func() (value T, size int, err error)) (T, error) {
	key := partKey{r.serial, which}
	if value := c.get(key); value != nil {
		return value.(T), nil
	}
	value, size, err := load()
	if err == nil {
		c.put(&part{key, value, partBytes + size})
	}
	return value, err
}

// lock returns the shard of a key, locked.
func (c *cache) lock(key partKey) *shard {
	const golden = 0x9e3779b97f4a7c15
	s := &c.shards[(key.run*golden+uint64(key.part))*golden>>(64-shardBits)]
	s.mu.Lock()
	return s
}

func (c *cache) get(key partKey) any {
	s := c.lock(key)
	defer s.mu.Unlock()
	e := s.parts[key]
	if e == nil {
		return nil
	}
	s.order.MoveToFront(e)
	return e.Value.(*part).value
}

func (c *cache) put(p *part) {
	if int64(p.size) > c.limit {
		return
	}
	s := c.lock(p.key)
	if s.parts == nil {
		s.parts = map[partKey]*list.Element{}
	}
	if s.parts[p.key] == nil {
		s.parts[p.key] = s.order.PushFront(p)
		c.size.Add(int64(p.size))
	}
	s.mu.Unlock()
	for c.size.Load() > c.limit {
		s := &c.shards[c.hand.Add(1)%uint32(len(c.shards))]
		s.mu.Lock()
		c.evict(s, s.order.Back())
		s.mu.Unlock()
	}
}

// evict takes an element of a shard that is locked, or nil.
func (c *cache) evict(s *shard, e *list.Element) {
	if e != nil {
		p := s.order.Remove(e).(*part)
		delete(s.parts, p.key)
		c.size.Add(-int64(p.size))
	}
}

func (c *cache) drop(key partKey) {
	s := c.lock(key)
	defer s.mu.Unlock()
	c.evict(s, s.parts[key])
}
