package ingest

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// A cursor says how far something that is made from a partition's logs has read them.
type cursor struct {
	turn *semaphore.Weighted
	read frontier.Frontier
	sum  atomic.Uint64 // that the logs had before they were last read; see logstore.Sums
}

func (c *cursor) advance(ctx context.Context, read func(frontier.Frontier) (frontier.Frontier, error)) (err error) {
	if err := c.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.turn.Release(1)
	c.read, err = read(c.read)
	return err
}

// unlessAt calls advance, unless logs with this sum have been read.
func (c *cursor) unlessAt(sum uint64, advance func() error) (err error) {
	if c.sum.Load() != sum {
		if err = advance(); err == nil {
			c.sum.Store(sum)
		}
	}
	return err
}

// A homeIndex names the home-only records of one partition. It is made on first use, and then kept up.
type homeIndex struct {
	cursor
	used  atomic.Bool // most partitions have no such record
	mu    sync.RWMutex
	names homeonly.Index
}

func (x *homeIndex) catchUp(ctx context.Context, shard store.Shard) error {
	return x.advance(ctx, func(read frontier.Frontier) (frontier.Frontier, error) {
		held, err := shard.HomeOnlyBeyond(read, x.add)
		if err != nil || held.Is(read) {
			return held, err
		}
		twins, err := shard.TwinsBetween(read, held)
		if err != nil {
			return read, err
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		for i := range twins {
			x.names.AddRecalled(&twins[i])
		}
		return held, nil
	})
}

func (x *homeIndex) add(run []record.Record) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.used.Store(true)
	for i := range run {
		x.names.Add(&run[i])
	}
}

func (x *homeIndex) homeOnly(c homeonly.Citation) bool {
	if !x.used.Load() {
		return false
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.names.Has(c)
}

// A replica is the holdings of a shard, for the length of one call.
type replica struct {
	*homeIndex
	ctx   context.Context
	shard store.Shard
	key   func() record.SaltKey
}

func (s *Service) replica(ctx context.Context, shard store.Shard) (replica, error) {
	x := &s.homeIndexes[shard.Partition]
	return replica{x, ctx, shard, s.saltKey}, x.catchUp(ctx, shard)
}

// withRoom waits for the memory to read any one of some things.
func withRoom[T any](r replica, things []string, read func() (T, error)) (found T, _ error) {
	release, err := r.shard.Picture.RoomFor(r.ctx, things)
	if err != nil {
		return found, err
	}
	defer release()
	return read()
}

func (r replica) saltKey() record.SaltKey { return r.key() }

func (replica) shareable(string, homeonly.Citation) bool { return false }

func (r replica) histories(things []string) (map[string][]record.Record, error) {
	return withRoom(r, things, func() (map[string][]record.Record, error) {
		all, err := r.shard.Histories(things)
		for i := 0; i < len(things) && err == nil; i++ {
			if history := all[things[i]]; history != nil {
				_, all[things[i]], err = apartFromHeld(r.shard, history)
			}
		}
		return all, err
	})
}

func (r replica) overloads(records []record.Record) (bool, error) {
	return withRoom(r, []string{records[0].Thing}, func() (bool, error) { return r.shard.Picture.Overloads(records), nil })
}

func (r replica) stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	things := make([]string, len(records))
	for i := range records {
		things[i] = records[i].Thing
	}
	slices.Sort(things)
	return withRoom(r, slices.Compact(things), func() (map[record.ID]record.Stamp, error) { return r.shard.Stamps(records) })
}
