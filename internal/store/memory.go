package store

// What bulk work may take of memory, before the budget scales it.
const (
	// streamBytes is for work that goes through a partition a page at a time.
	streamBytes = 96 << 20
	// joinBytes is for a join, which holds all its records, and then their packing.
	joinBytes = 256 << 20
)

// reserve waits for room in the memory budget.
func (s *Store) reserve(bytes int64) (release func()) {
	return s.Budget.Reserve(s.ctx, s.Budget.Scale(bytes))
}

// TryReserve sets aside memory for work on a shard that another goroutine could do later instead.
func (sh Shard) TryReserve() (release func(), ok bool) {
	return sh.budget.TryReserve(sh.budget.Scale(streamBytes))
}
