package differences

import (
	"container/list"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

const (
	// cacheBytes bounds the changes that a store keeps, under a full memory budget. Half of it holds a third of the full storm's.
	cacheBytes = 160 << 20
	// keptFor is how long they are kept after their last use.
	keptFor = 10 * time.Minute
	// Those of a merge that goes on are found again for a first page, once they have been shown and are this old.
	freshFor = 5 * time.Second
	// abandonedAfter is how long work that has not begun outlasts the last request for it.
	abandonedAfter = 10 * time.Second
)

// A changeCache compares partitions in the background, so that the work outlasts the request that asked for it.
type changeCache struct {
	limit int

	mu      sync.Mutex
	idle    int // the workers that may yet be started
	line    []job
	batches map[batchKey]*list.Element
	used    *list.List // of *batch, the last used first
	bytes   int
	expiry  *time.Timer
}

func newChangeCache(s *store.Store) changeCache {
	// Half the cores, so that writes and short reads go on.
	return changeCache{limit: int(s.Budget.Scale(cacheBytes)), idle: max(1, runtime.GOMAXPROCS(0)/2), batches: map[batchKey]*list.Element{}, used: list.New()}
}

type batchKey struct {
	when      string
	partition record.Partition
	after     Position
}

// A batch is a partition's changes after some position. It has them all, unless they would take over their share of the cache.
type batch struct {
	batchKey
	done    chan struct{}
	changes []Change
	counts  Counts // of the whole partition
	more    bool
	err     error

	bytes int       // the cache's lock guards this and the rest
	shown time.Time // when it first was
	retry time.Time // when it may be made again, if it has failed

	waiters int
	left    time.Time // when the last of them did
}

// A job makes the batch of an element.
type job struct {
	*list.Element
	run func()
}

// batch returns one that is being made or has been. The caller must leave it.
func (s *Service) batch(ctx context.Context, shard store.Shard, w past.When, after Position, share int, afresh bool) *batch {
	name := w
	name.Stale, name.Moment = false, 0
	c, key := &s.changes, batchKey{string(wire.MustMarshal(name)), shard.Partition, after}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.expiry == nil {
		c.expiry = time.AfterFunc(keptFor, c.empty)
	}
	c.expiry.Reset(keptFor)
	if e := c.batches[key]; e != nil {
		b := e.Value.(*batch)
		old := afresh && w.At == checkpoints.EndOfTime && !b.shown.IsZero() && time.Since(b.shown) >= freshFor
		if !old && (b.retry.IsZero() || time.Now().Before(b.retry)) {
			c.used.MoveToFront(e)
			b.waiters++
			return b
		}
		c.remove(e)
	}
	b := &batch{batchKey: key, done: make(chan struct{}), waiters: 1}
	e := c.used.PushFront(b)
	c.batches[key] = e
	c.start(job{e, func() {
		defer close(b.done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keptFor)
		defer cancel()
		defer shard.Reserve(ctx)()
		began := time.Now()
		var all []Change
		err := host.Contain(func() (err error) {
			all, err = s.compare(ctx, shard, w)
			return err
		})
		c.fill(e, all, err, share, time.Since(began))
	}})
	return b
}

// start takes the caller to hold the lock.
func (c *changeCache) start(j job) {
	if c.line = append(c.line, j); c.idle == 0 {
		return
	}
	c.idle--
	go func() {
		for run := c.next(); run != nil; run = c.next() {
			run()
		}
	}()
}

// next returns a worker's next job, or nil if it is to end. It forgets the batches that nobody has lately asked for.
func (c *changeCache) next() func() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.line) > 0 {
		j := c.line[0]
		c.line[0], c.line = job{}, c.line[1:]
		if b := j.Value.(*batch); b.waiters > 0 || c.batches[b.batchKey] == j.Element && time.Since(b.left) < abandonedAfter {
			return j.run
		} else if c.batches[b.batchKey] == j.Element {
			c.remove(j.Element)
		}
	}
	c.idle++
	return nil
}

func (c *changeCache) leave(batches ...*batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range batches {
		b.waiters, b.left = b.waiters-1, time.Now()
	}
}

func (c *changeCache) fill(e *list.Element, all []Change, err error, share int, took time.Duration) {
	b, n, bytes := e.Value.(*batch), 0, 0
	for i := range all {
		b.counts[all[i].Kind]++
	}
	all = all[following(all, b.after):]
	for ; n < len(all) && bytes < share; n++ {
		bytes += all[n].size()
	}
	b.changes, b.more, b.err = slices.Clone(all[:n]), n < len(all), err
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.batches[b.batchKey] != e {
		return
	}
	const overhead = 512
	if b.bytes, c.bytes = bytes+overhead, c.bytes+bytes+overhead; err != nil {
		// A slow failure outlasts the request. Unless it stands until the other replicas have failed too, the reader is only ever told to ask again.
		b.retry = time.Now().Add(min(4*took, time.Minute))
	}
	for c.bytes > c.limit && c.used.Len() > 1 {
		c.remove(c.used.Back())
	}
}

// following returns the place of the first change after a position.
func following(changes []Change, after Position) int {
	i, found := slices.BinarySearchFunc(changes, after, func(c Change, p Position) int { return c.Compare(p) })
	if found {
		i++
	}
	return i
}

// remove takes the caller to hold the lock.
func (c *changeCache) remove(e *list.Element) {
	b := c.used.Remove(e).(*batch)
	delete(c.batches, b.batchKey)
	c.bytes -= b.bytes
}

func (c *changeCache) empty() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.used.Len() > 0 {
		c.remove(c.used.Back())
	}
}

// shed forgets the changes of all but the periods that are being read or made.
func (c *changeCache) shed() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.batches {
		if b := e.Value.(*batch); b.bytes > 0 && b.waiters == 0 && time.Since(b.left) >= abandonedAfter {
			c.remove(e)
		}
	}
}

// ErrComparing means that some partitions are still being compared.
var ErrComparing = errors.New("the pictures are still being compared")

// Counts are the numbers of each kind of change.
type Counts = [len(answer.ChangeKinds)]int64

// A Selection chooses a page of changes.
type Selection struct {
	After  Position
	Wants  func(kind uint8) bool
	Passes func(answer.Key, geometry.Place) bool // nil for all
	Most   int                                   // of each partition
}

// Changes visits the first of what each of some partitions' facts owe to all that a When leaves out, and counts all that pass.
// If they are not all compared within some time, it visits none and fails with ErrComparing, and the work goes on for as long as it is asked after. It returns how many are.
func (s *Service) Changes(ctx context.Context, shards []store.Shard, w past.When, chosen Selection, patience time.Duration, counts *Counts, visit func(*Change)) (compared int, _ error) {
	afresh := chosen.After == Position{}
	if w.At == checkpoints.EndOfTime {
		w.Moment = rand.Uint64() | 1
	}
	share := s.changes.limit * 7 / 8 / len(shards)
	firsts := make([]*batch, len(shards))
	for i, shard := range shards {
		firsts[i] = s.batch(ctx, shard, w, Position{}, share, afresh)
	}
	defer s.changes.leave(firsts...)
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, b := range firsts {
		if b.await(waiting) {
			if compared++; b.err != nil {
				return 0, b.err
			}
		}
	}
	if compared < len(shards) {
		return compared, ErrComparing
	}
	for i, b := range firsts {
		for kind := 0; kind < len(counts) && chosen.Passes == nil; kind++ {
			counts[kind] += b.counts[kind]
		}
		for rest := chosen; rest.take(s.changes.show(b), counts, visit) && b.more; {
			b = s.batch(ctx, shards[i], w, b.changes[len(b.changes)-1].Position, share, afresh)
			made := b.await(ctx)
			if s.changes.leave(b); !made {
				return 0, ctx.Err()
			} else if b.err != nil {
				return 0, b.err
			}
		}
	}
	return compared, nil
}

// take goes through one batch, and reports whether the next is needed.
func (s *Selection) take(changes []Change, counts *Counts, visit func(*Change)) bool {
	first := following(changes, s.After)
	if s.Passes == nil {
		changes, first = changes[first:], 0
	}
	for i := 0; i < len(changes) && (s.Most > 0 || s.Passes != nil); i++ {
		c := &changes[i]
		if s.Passes != nil {
			if !s.Passes(c.Key, c.Place) {
				continue
			}
			counts[c.Kind]++
		}
		if i >= first && s.Most > 0 && s.Wants(c.Kind) {
			visit(c)
			s.Most--
		}
	}
	return s.Most > 0 || s.Passes != nil
}

func (c *changeCache) show(b *batch) []Change {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.shown.IsZero() {
		b.shown = time.Now()
	}
	return b.changes
}

// await reports whether the batch is made.
func (b *batch) await(ctx context.Context) bool {
	select {
	case <-b.done:
	case <-ctx.Done():
	}
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}
