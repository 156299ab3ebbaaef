package picture

const pageSize = 256

// A slab is an array that grows a page at a time, so it is never copied, wastes
// at most one page, and costs nothing where it was never written.
type slab[T any] struct {
	pages []*[pageSize]T
	used  uint32   // ids below this have been handed out by add
	free  []uint32 // ids given back by remove
}

// at returns an element that add or reach has made.
func (s *slab[T]) at(id uint32) *T { return &s.pages[id/pageSize][id%pageSize] }

// peek returns an element, or nil if nothing near it was ever written.
func (s *slab[T]) peek(id uint32) *T {
	if page := int(id / pageSize); page >= len(s.pages) || s.pages[page] == nil {
		return nil
	}
	return s.at(id)
}

// reach returns an element, making its page if need be.
func (s *slab[T]) reach(id uint32) *T {
	page := int(id / pageSize)
	for len(s.pages) <= page {
		s.pages = append(s.pages, nil)
	}
	if s.pages[page] == nil {
		s.pages[page] = new([pageSize]T)
	}
	return s.at(id)
}

func (s *slab[T]) add(v T) uint32 {
	id := s.used
	if last := len(s.free) - 1; last >= 0 {
		id, s.free = s.free[last], s.free[:last]
	} else {
		s.used++
	}
	*s.reach(id) = v
	return id
}

func (s *slab[T]) remove(id uint32) {
	*s.at(id) = *new(T)
	s.free = append(s.free, id)
}
