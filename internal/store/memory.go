package store

import "context"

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

// Scale returns the size of a page that would have so many bytes if memory were plentiful.
func (sh Shard) Scale(bytes int) int { return int(sh.budget.Scale(int64(bytes))) }

// Reserve waits for the memory to go through a shard, or for ctx to end.
func (sh Shard) Reserve(ctx context.Context) (release func()) {
	return sh.budget.Reserve(ctx, sh.budget.Scale(streamBytes))
}

// AwaitWindow waits, for a large Window on one thing, for the turn that a Window on all things takes.
func (sh Shard) AwaitWindow(ctx context.Context) (done func(), _ error) {
	select {
	case sh.windows <- struct{}{}:
		return func() { <-sh.windows }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
