// Package topn picks one page out of many items in a single pass, without
// sorting them all.
package topn

import "slices"

// A Set keeps the n least of the items added to it.
type Set[T any] struct {
	n       int
	compare func(a, b T) int
	items   []T
	sorted  int // how many of those are in order
	last    int // the place of the item from which none will be kept, or -1

	size        func(T) int // nil if there is no limit of bytes
	room, bytes int
}

// New returns an empty set that keeps n items, where n is at least 1.
func New[T any](n int, compare func(a, b T) int) *Set[T] {
	return &Set[T]{n: n, compare: compare, last: -1}
}

// Within has the set keep fewer if they are large: those that fill so many bytes, and one more.
func (s *Set[T]) Within(bytes int, size func(T) int) *Set[T] {
	s.room, s.size = bytes, size
	return s
}

// Bound returns an item such that nothing from it upward will be kept, or nil if
// none is known yet. It saves building items that Add would refuse.
func (s *Set[T]) Bound() *T {
	if s.last < 0 {
		return nil
	}
	return &s.items[s.last]
}

// Add offers an item.
func (s *Set[T]) Add(item T) {
	if s.last >= 0 && s.compare(item, s.items[s.last]) >= 0 {
		return
	}
	if s.size != nil {
		s.bytes += s.size(item)
	}
	if s.items = append(s.items, item); len(s.items) >= 2*s.n || s.bytes > s.room+s.room/2 {
		s.Sorted()
	}
}

// Sorted returns the kept items in order. It is valid until the next Add.
func (s *Set[T]) Sorted() []T {
	s.sort()
	s.bytes = 0
	for i, item := range s.items {
		if i == s.n-1 || s.size != nil && s.bytes >= s.room {
			clear(s.items[i+1:])
			s.items, s.last = s.items[:i+1], i
			break
		}
		if s.size != nil {
			s.bytes += s.size(item)
		}
	}
	s.sorted = len(s.items)
	return s.items
}

// sort orders only the items that have come since the last time, and merges them with the others.
func (s *Set[T]) sort() {
	if slices.SortFunc(s.items[s.sorted:], s.compare); s.sorted == 0 {
		return
	}
	fresh := slices.Clone(s.items[s.sorted:])
	for old, to := s.sorted, len(s.items)-1; len(fresh) > 0; to-- {
		if old > 0 && s.compare(s.items[old-1], fresh[len(fresh)-1]) > 0 {
			s.items[to], old = s.items[old-1], old-1
		} else {
			s.items[to], fresh = fresh[len(fresh)-1], fresh[:len(fresh)-1]
		}
	}
}
