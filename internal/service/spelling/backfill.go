package spelling

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A name may lack its pointer if an earlier release stored it, or if the pointer's partition has lost
// data. A backfill saves the pointers of every odd name in the network. Each store sees one through
// after an upgrade or a loss, and until then trusts no partition that may be short of pointers.

// backfillFile says that a backfill has ended: a byte of format, then a CBOR list of the lost disks that it came after.
const (
	backfillFile   = "spellings"
	backfillFormat = 2 // 1 was of names that were folded less
)

// ErrBehind means that a backfill is under way. It wraps rpc.ErrUnavailable.
var ErrBehind = fmt.Errorf("%w: the stores are still indexing the network's names, to find those that are spelt alike", rpc.ErrUnavailable)

type backfill struct {
	turn    chan struct{}
	covered atomic.Pointer[[]string] // as in backfillFile; nil before the first
	tried   atomic.Bool              // one has ended, well or not, since the store started
	failed  failedSweep              // the last; turn guards it
	parts   [record.Partitions]progress
}

// A progress is how far a replica has got with the odd names of one of its own partitions.
type progress struct {
	turn     chan struct{}
	lost     []string
	bookmark picture.Bookmark
}

func (b *backfill) open(disk host.Disk) {
	b.turn = make(chan struct{}, 1)
	for p := range b.parts {
		b.parts[p].turn = make(chan struct{}, 1)
	}
	var lost []string
	if file, _ := host.ReadFile(disk, backfillFile); len(file) > 0 && file[0] == backfillFormat && wire.Unmarshal(file[1:], &lost) == nil {
		b.covered.Store(&lost)
		b.tried.Store(true)
	}
}

// lostDisks names the losses, suspected ones too, of some partitions, or for nil of all.
func (s *Speller) lostDisks(parts []record.Partition) (disks []string) {
	state := s.store.Board.State()
	for _, loss := range slices.Concat(state.Losses(), state.Suspicions()) {
		if parts == nil || slices.ContainsFunc(parts, func(p record.Partition) bool { return slices.Contains(loss.Partitions, p) }) {
			disks = append(disks, loss.Disks...)
		}
	}
	return disks
}

// Indexed reports whether this store knows that some partitions, or for none all, have every pointer that belongs in them.
func (s *Speller) Indexed(parts ...record.Partition) bool {
	covered := s.backfill.covered.Load()
	return covered != nil && !slices.ContainsFunc(s.lostDisks(parts), func(disk string) bool { return !slices.Contains(*covered, disk) })
}

// AwaitIndexed returns once some partitions, or for nil all, have every pointer, and says why if they may not.
// For a read that accepts a stale answer, it soon fails with ErrBehind.
func (s *Speller) AwaitIndexed(ctx context.Context, parts []record.Partition, stale bool) error {
	var patience time.Duration
	if stale {
		patience = 500 * time.Millisecond
	}
	return s.awaitIndexed(ctx, parts, patience)
}

// awaitIndexed waits for a backfill for up to patience, or without limit if that is zero.
func (s *Speller) awaitIndexed(ctx context.Context, parts []record.Partition, patience time.Duration) error {
	if s.Indexed(parts...) || s.foundedIndexed() {
		return nil
	}
	if patience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, patience, ErrBehind)
		defer cancel()
	}
	// A store with a new disk takes the replicas' word, and so need not reach every partition.
	if replies, _, err := s.unindexedQuery().Ask(ctx, s.store, parts, true, struct{}{}); err == nil && len(slices.Concat(replies...)) == 0 {
		return nil
	}
	err := s.runBackfill(ctx)
	if err != nil && errors.Is(context.Cause(ctx), ErrBehind) {
		return ErrBehind
	}
	return err
}

func (s *Speller) unindexedQuery() store.Query[struct{}, found[record.Partition]] {
	return store.Query[struct{}, found[record.Partition]]{
		Name: "unindexed",
		Run: func(_ context.Context, shards []store.Shard, _ struct{}) (parts found[record.Partition], _ error) {
			for _, shard := range shards {
				if !s.Indexed(shard.Partition) {
					parts = append(parts, shard.Partition)
				}
			}
			return parts, nil
		},
	}
}

func (s *Speller) sweep(ctx context.Context) error {
	b, asked := &s.backfill, time.Now()
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.Indexed() {
		return nil
	} else if b.failed.began.After(asked) {
		return b.failed.why
	}
	lost, began := s.lostDisks(nil), time.Now()
	_, _, err := s.backfillQuery().Sweep(ctx, s.store, lost)
	if err != nil {
		err = fmt.Errorf("%w: names that are spelt alike could not be indexed: %s", rpc.ErrUnavailable, err.Error())
	}
	if ctx.Err() == nil {
		if b.tried.Store(true); err != nil {
			b.failed = failedSweep{began, err}
		}
	}
	if err != nil {
		return err
	}
	b.covered.Store(&lost)
	return nil
}

// keepIndexed sees a backfill through whenever one is due, and notes that on disk.
func (s *Speller) keepIndexed(ctx context.Context) {
	const soonest, latest = 300 * time.Millisecond, time.Minute
	noted := s.backfill.covered.Load()
	for wait := soonest; host.Sleep(ctx, wait); {
		changed := s.store.Board.Changed()
		if !s.Indexed() && !s.store.Ready() {
			continue
		}
		if wait = min(2*wait, latest); s.runBackfill(ctx) != nil {
			continue
		}
		// If the note is lost, the next start backfills again.
		if covered := s.backfill.covered.Load(); covered != noted {
			noted, _ = covered, host.WriteFile(s.store.Disk, backfillFile, append([]byte{backfillFormat}, wire.MustMarshal(*covered)...))
		}
		select {
		case <-changed:
			wait = soonest
		case <-ctx.Done():
		}
	}
}

// backfillQuery takes the lost disks that the caller knows of.
func (s *Speller) backfillQuery() store.Query[[]string, found[struct{}]] {
	return store.Query[[]string, found[struct{}]]{
		Name: "backfill",
		Run: func(ctx context.Context, shards []store.Shard, lost []string) (found[struct{}], error) {
			for _, shard := range shards {
				if err := s.backfillShard(ctx, shard, lost); err != nil {
					return nil, err
				}
			}
			return nil, nil
		},
	}
}

// backfillShard goes on from where the last call stopped, so the stores that ask share the work.
func (s *Speller) backfillShard(ctx context.Context, shard store.Shard, lost []string) error {
	p := &s.backfill.parts[shard.Partition]
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for _, disk := range lost {
		if !slices.Contains(p.lost, disk) {
			p.lost, p.bookmark = append(p.lost, disk), picture.Bookmark{}
		}
	}
	shard.Picture.Pull()
	for more := true; more; {
		keys, next := shard.Picture.OddNames(p.bookmark, nil)
		var odd []string
		for _, key := range keys {
			if record.IsOdd(key.Thing) {
				odd = append(odd, key.Thing)
			}
		}
		lacking, _ := s.unpointed(ctx, slices.Compact(odd))
		for _, err := range s.savePointers(ctx, lacking) {
			return err
		}
		if err := shard.Picture.Err(); err != nil {
			return err
		}
		// A stretch that an earlier call began ends before this call's.
		p.bookmark, more = next, next.Thing != "" || p.bookmark.Thing != ""
	}
	return nil
}
