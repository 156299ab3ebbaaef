package linking

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/progress"
	"example.org/entente/internal/store"
)

// byPartition is a question for each of some partitions, or their answers.
type byPartition[T any] map[record.Partition]T

// Share keeps a request to one store's partitions.
func (all byPartition[T]) Share(parts []record.Partition) byPartition[T] {
	return store.ShareOf(all, parts)
}

// ShowsHomeOnly implements store.Discreet. Answers that do not say only tell a store what to read next.
func (all byPartition[T]) ShowsHomeOnly() bool {
	for _, one := range all {
		if d, says := any(one).(store.Discreet); says && d.ShowsHomeOnly() {
			return true
		}
	}
	return false
}

// workers is how many goroutines share one piece of work. A quarter of the cores are left for writes and short reads.
var workers = sync.OnceValue(func() int { return max(1, 3*runtime.GOMAXPROCS(0)/4) })

// workGroup returns a group that runs no more than that at once.
func workGroup() *errgroup.Group {
	g := new(errgroup.Group)
	g.SetLimit(workers())
	return g
}

// sharesOf returns how many workers it is worth giving so many ids to.
func sharesOf(ids int) int {
	const leastShare = 256
	return min(workers(), 1+ids/leastShare)
}

// inShares divides the numbers below n into shares, and works on those at once.
func inShares(n, shares int, work func(share, from, to int)) {
	one := func(share int) func() error {
		return host.Contained(func() error { work(share, n*share/shares, n*(share+1)/shares); return nil })
	}
	var others errgroup.Group
	for share := 1; share < shares; share++ {
		others.Go(one(share))
	}
	if err := cmp.Or(one(0)(), others.Wait()); err != nil {
		panic(err) // in the caller, which contains it
	}
}

// inTeam has some workers share the partitions. It returns the first error, once each partition has had its work.
func inTeam(work func(worker int, p record.Partition) error) error {
	var taken atomic.Int32
	errs := make([]error, workers())
	inShares(len(errs), len(errs), func(worker, _, _ int) {
		for p := taken.Add(1); p <= record.Partitions; p = taken.Add(1) {
			errs[worker] = cmp.Or(errs[worker], work(worker, record.Partition(p-1)))
		}
	})
	return cmp.Or(errs...)
}

// eachPartition returns a query that answers each partition's question by itself.
func eachPartition[Q, A any](name string, answer func(context.Context, store.Shard, Q) (A, error)) store.Query[byPartition[Q], byPartition[A]] {
	return store.Query[byPartition[Q], byPartition[A]]{
		Name: name,
		Run: func(ctx context.Context, shards []store.Shard, asked byPartition[Q]) (byPartition[A], error) {
			var mu sync.Mutex
			g := workGroup()
			answers := make(byPartition[A], len(shards))
			for _, shard := range shards {
				g.Go(host.Contained(func() error {
					a, err := answer(ctx, shard, asked[shard.Partition])
					progress.Of(ctx).Step()
					mu.Lock()
					defer mu.Unlock()
					answers[shard.Partition] = a
					return err
				}))
			}
			return answers, g.Wait()
		},
	}
}

// patience is how long work that outlasts its reader, or has none, waits for a step.
const patience = 2 * time.Minute

// ask puts a round's question to each of its partitions. Other stores must bear out the points with which the list began.
func ask[Q, A any](ctx context.Context, s *store.Store, q store.Query[byPartition[Q], byPartition[A]], began answer.Freshness, asked byPartition[Q]) (_ byPartition[A], unconfirmed bool, _ error) {
	if len(asked) == 0 || ctx.Err() != nil {
		return nil, false, ctx.Err()
	}
	ctx, cancel := progress.WithPatience(ctx, patience)
	defer cancel()
	replies, unconfirmed, err := q.ForGroups(ctx, s, began, asked.partitions(), asked)
	if err == nil {
		progress.Of(ctx).Step()
	}
	return joined(replies), unconfirmed, err
}

func (all byPartition[T]) partitions() []record.Partition { return slices.Sorted(maps.Keys(all)) }

func joined[A any](replies []byPartition[A]) byPartition[A] {
	answers := byPartition[A]{}
	for _, reply := range replies {
		maps.Copy(answers, reply)
	}
	return answers
}

// sorted returns some ids by partition, in order and once each.
func sorted(ids []string) byPartition[[]string] {
	partitions := make([]record.Partition, len(ids))
	inShares(len(ids), sharesOf(len(ids)), func(_, from, to int) {
		for i := from; i < to; i++ {
			partitions[i] = record.PartitionOf(ids[i])
		}
	})
	all := byPartition[[]string]{}
	for i, p := range partitions {
		all[p] = append(all[p], ids[i])
	}
	lists := slices.Collect(maps.Values(all))
	inShares(len(lists), sharesOf(len(ids)), func(_, from, to int) {
		for _, some := range lists[from:to] {
			slices.Sort(some)
		}
	})
	for p, some := range all {
		all[p] = slices.Compact(some)
	}
	return all
}
