// Package freelist keeps a few scratch values whose buffers are dear to grow. A
// sync.Pool keeps one for each processor and loses them at collections, so that
// a quarter of all that a merge allocated was such buffers growing again.
package freelist

import "sync"

// keepers has, for each List that keeps values, the function that lets them go.
var keepers sync.Map

// Shed leaves all kept values to the collector, for a process that is short of memory.
func Shed() {
	keepers.Range(func(_, shed any) bool { shed.(func())(); return true })
}

// A List is safe for concurrent use, and its zero value is empty.
type List[T any] struct {
	mu   sync.Mutex
	kept []*T
	rest sync.Pool
	once sync.Once
}

// Take returns the value that was last given back, or else a zero one.
func (l *List[T]) Take() *T {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := len(l.kept) - 1; last >= 0 {
		v := l.kept[last]
		l.kept[last], l.kept = nil, l.kept[:last]
		return v
	}
	if v, ok := l.rest.Get().(*T); ok {
		return v
	}
	return new(T)
}

// GiveBack keeps v until Shed if few are kept, and otherwise until it is collected.
func (l *List[T]) GiveBack(v *T) {
	const most = 4
	l.once.Do(func() { keepers.Store(l, l.shed) })
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.kept) < most {
		l.kept = append(l.kept, v)
	} else {
		l.rest.Put(v)
	}
}

func (l *List[T]) shed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kept = nil
}
