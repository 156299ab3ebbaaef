// Package sorted treats sorted slices as sets.
package sorted

import (
	"cmp"
	"slices"
)

// Union returns the elements of two slices, which may be in any order, sorted and once each. It is never nil.
func Union[E cmp.Ordered](a, b []E) []E {
	all := append(append([]E{}, a...), b...)
	slices.Sort(all)
	return slices.Compact(all)
}

// Has reports whether a sorted slice has an element.
func Has[E cmp.Ordered](set []E, e E) bool {
	_, has := slices.BinarySearch(set, e)
	return has
}

// Minus returns the elements that a sorted set lacks, in the order given.
func Minus[E cmp.Ordered](elements, set []E) []E {
	return slices.DeleteFunc(slices.Clone(elements), func(e E) bool { return Has(set, e) })
}

// Among returns the elements that a sorted set has, in the order given.
func Among[E cmp.Ordered](elements, set []E) []E {
	return slices.DeleteFunc(slices.Clone(elements), func(e E) bool { return !Has(set, e) })
}
