// Package least picks one page out of many items in a single pass, without
// sorting them all.
package least

import "slices"

// A Set keeps the n least of the items added to it.
type Set[T any] struct {
	n       int
	compare func(a, b T) int
	items   []T
	bounded bool // the first n items are sorted
}

// New returns an empty set that keeps n items, where n is at least 1.
func New[T any](n int, compare func(a, b T) int) *Set[T] { return &Set[T]{n: n, compare: compare} }

// Bound returns an item such that nothing from it upward will be kept, or nil if
// none is known yet. It saves building items that Add would refuse.
func (s *Set[T]) Bound() *T {
	if !s.bounded {
		return nil
	}
	return &s.items[s.n-1]
}

// Add offers an item.
func (s *Set[T]) Add(item T) {
	if s.bounded && s.compare(item, s.items[s.n-1]) >= 0 {
		return
	}
	if s.items = append(s.items, item); len(s.items) >= 2*s.n {
		s.Sorted()
	}
}

// Sorted returns the kept items in order. It is valid until the next Add.
func (s *Set[T]) Sorted() []T {
	slices.SortFunc(s.items, s.compare)
	if len(s.items) >= s.n {
		s.items, s.bounded = s.items[:s.n], true
	}
	return s.items
}
