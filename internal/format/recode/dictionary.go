package recode

import "slices"

// A dictionary numbers things from 0, in the order in which they are first met.
type dictionary[T comparable] struct {
	list             []T
	inherited, added map[T]int
}

func (d *dictionary[T]) find(v T) (int, bool) {
	if i, ok := d.inherited[v]; ok {
		return i, true
	}
	i, ok := d.added[v]
	return i, ok
}

// number returns a thing's number, and adds it if it has none.
func (d *dictionary[T]) number(v T) int {
	i, ok := d.find(v)
	if !ok {
		if d.added == nil {
			d.added = map[T]int{}
		}
		i = len(d.list)
		d.list, d.added[v] = append(d.list, v), i
	}
	return i
}

// fork returns a copy that grows by itself. The original is no fork, and no longer grows.
func (d *dictionary[T]) fork() dictionary[T] {
	return dictionary[T]{list: slices.Clip(d.list), inherited: d.added}
}

// code returns what to write for a thing: 0 if it is new, or else one more than its number.
func (d *dictionary[T]) code(v T) int {
	i, ok := d.find(v)
	return (i + 1) * one(ok)
}
