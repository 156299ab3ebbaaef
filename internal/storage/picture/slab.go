package picture

// A slab makes short lists out of few allocations. The zero value is ready.
type slab[T any] struct {
	blocks [][]T
	used   int // blocks
	free   []T // of the last of those
	given  int
}

// take returns an empty list with room for n.
func (s *slab[T]) take(n int) []T {
	const mostAhead = 1024
	for ; n > len(s.free); s.used++ {
		if s.used == len(s.blocks) {
			s.blocks = append(s.blocks, make([]T, max(n, min(s.given/2, mostAhead))))
		}
		s.free = s.blocks[s.used]
	}
	list := s.free[:0:n]
	s.free, s.given = s.free[n:], s.given+n
	return list
}

func (s *slab[T]) clone(list []T) []T { return append(s.take(len(list)), list...) }

// reset takes back every list, to give out again.
func (s *slab[T]) reset() { s.used, s.free = 0, nil }
