package store

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/platform/progress"
	"example.org/entente/internal/platform/rpc"
)

// A list may wait minutes for other stores to judge their groups. So its store asks those whether that work moves on.

// callProgress takes the Tag of a query that is being served, and returns its steps so far. It returns 0 for any other.
const callProgress rpc.Method[uint64, uint64] = "store/progress"

// meters are those of the queries that a store is serving, by their tags.
type meters struct{ sync.Map }

// keep returns the context in which to serve a query, and what to call when that ends.
func (all *meters) keep(ctx context.Context, tag uint64) (_ context.Context, done func()) {
	if tag == 0 {
		return ctx, func() {}
	}
	m := new(progress.Meter)
	all.Store(tag, m)
	return progress.With(ctx, m), func() { all.CompareAndDelete(tag, m) }
}

func (all *meters) serve(_ context.Context, tag uint64) (uint64, error) {
	if m, serving := all.Load(tag); serving {
		return m.(*progress.Meter).Steps(), nil
	}
	return 0, nil
}

// followProgress counts another store's steps on a list as those of its context, until stop. It returns the tag for the query, if that needs one.
func (s *Store) followProgress(ctx context.Context, at *peers.Peer) (tag uint64, stop func()) {
	const eachStore = 10 * time.Millisecond // in a round, every store may be waiting for every other
	meter := progress.Of(ctx)
	if meter == nil || at.Self() || cutOf(ctx) == nil {
		return 0, func() {}
	}
	tag = rand.Uint64() | 1
	return tag, progress.Watch(ctx, max(time.Second, time.Duration(len(s.layout().Now.Stores))*eachStore), func(ctx context.Context) uint64 {
		ctx, cancel := context.WithTimeout(ctx, peers.CallTimeout)
		defer cancel()
		steps, _ := callProgress.Call(ctx, at.Endpoint(), tag) // silence is no progress
		return steps
	}, meter.Step)
}
