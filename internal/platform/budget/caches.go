package budget

import "sync"

// caches has, for each, the function that empties it.
type caches struct {
	mu      sync.Mutex
	empties []func()
}

// AddCache makes known something that can be made again, so that it gives way to all else.
func (b *Budget) AddCache(empty func()) {
	if b == nil {
		return
	}
	b.caches.mu.Lock()
	defer b.caches.mu.Unlock()
	b.caches.empties = append(b.caches.empties, empty)
}

// EmptyCachesIfShort empties them all if there is no Room.
func (b *Budget) EmptyCachesIfShort() {
	if b.Room() == nil {
		return
	}
	b.caches.mu.Lock()
	defer b.caches.mu.Unlock()
	for _, empty := range b.caches.empties {
		empty()
	}
}
