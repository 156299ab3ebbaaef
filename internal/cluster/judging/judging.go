// Package judging keeps one store's picture up to date in the background, and checks it.
//
// A Scheduler does five things:
//
//   - It gives the picture each policy that the documents and the agreed time call for.
//   - It has a partition judged once its backlog is in, or its policy has changed. One replica of three borrows what the others agree on.
//   - It sweeps up single writes, and has runs merged and saved.
//   - It judges uploads as they come, while somebody follows the queue or the change feed (pace.go).
//   - It audits against the logs each layer that overlapped another.
//
// A Comparer compares the picture with a peer's, and has what differs rebuilt.
//
// Invariants:
//
//   - No answer depends on this work. A read judges whatever it needs, so a delay here only costs time.
//   - A partition holds one core at most, however many want it judged.
//   - Every deferral ends by itself.
package judging

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/picture"
)

// A Board holds a store's documents.
type Board interface {
	State() *metadata.State
	Changed() <-chan struct{}
}

// A Keeper holds what relates eras.
type Keeper interface {
	Order() *timeline.Order
	Changed() <-chan struct{}
}

// Config is what a Scheduler needs from its store.
type Config struct {
	Picture *picture.Picture
	Board   Board
	Keeper  Keeper
	Log     *slog.Logger

	// Merging reports whether a backlog is coming in.
	Merging func() bool
	// Appended and Imported return how many records have come in all.
	Appended, Imported func() int64
	// HoldMerge has Merging stay true, if it is, until the release.
	HoldMerge func() (release func())
	// Holds reports whether the store is a replica of a partition.
	Holds func(record.Partition) bool
	// Prepare brings a partition's picture up to date with its summaries.
	Prepare func(record.Partition)
	// Lenders returns the peers that the function of that name does.
	Lenders func(record.Partition) []*peers.Peer

	// Each of these waits for the cores or memory that one partition's work needs.
	ToJudge, ToAudit, ToTend func() (done func())
	// Tenders is how many partitions may be tended at once.
	Tenders int
}

// A Scheduler is safe for concurrent use.
type Scheduler struct {
	Config
	Pacer Pacer

	partitions [record.Partitions]agenda
	wake       host.Signal
	flood      flood
	putOff     atomic.Bool               // tidying has been, for a flood
	lateAt     atomic.Pointer[time.Time] // when a lender last was
	// Borrowed counts the verdicts that two other replicas have spared it.
	Borrowed atomic.Int64

	mu    sync.Mutex // guards what the policy was last made from
	state *metadata.State
	order *timeline.Order
}

// An agenda is what one partition's verdicts wait for.
type agenda struct {
	arrivals  atomic.Int32              // large blocks on their way in
	arrived   atomic.Pointer[time.Time] // when the last of them came
	deferred  atomic.Pointer[time.Time] // since when more have been expected
	due       atomic.Bool
	built     atomic.Bool   // it has been judged since the store started
	turn      chan struct{} // see coreIfBehind
	borrowing chan struct{} // see borrowOrJudge
}

// New returns a scheduler, which does nothing unasked until it is Run.
func New(c Config) *Scheduler {
	s := &Scheduler{Config: c}
	s.lateAt.Store(new(time.Time))
	for p := range s.partitions {
		s.partitions[p].turn, s.partitions[p].borrowing = make(chan struct{}, 1), make(chan struct{}, 1)
		s.partitions[p].due.Store(true)
	}
	return s
}

// Arriving holds a partition's verdicts back until a large block is in.
func (s *Scheduler) Arriving(span frontier.Span) (arrived func()) {
	if span.Len() < threshold.SmallBlock {
		return func() {}
	}
	a := &s.partitions[span.Log.Partition]
	a.arrivals.Add(1)
	a.arrived.Store(new(time.Now()))
	release := s.HoldMerge()
	return func() {
		release()
		a.due.Store(true)
		a.arrivals.Add(-1)
		s.wake.Raise()
	}
}

// Expect defers a partition's verdicts if more of its backlog is to come, and otherwise no longer.
func (s *Scheduler) Expect(p record.Partition, more bool) {
	var since *time.Time
	if more {
		since = new(time.Now())
	}
	s.partitions[p].deferred.Store(since)
}

// Due has a partition judged as soon as nothing holds it back.
func (s *Scheduler) Due(p record.Partition) {
	s.partitions[p].due.Store(true)
	s.wake.Raise()
}

// A partition's verdicts are deferred for leastDeferral, which is time for a backlog to begin, and in a merge for up to longestDeferral.
const leastDeferral, longestDeferral = 3 * time.Second, time.Minute

// defers reports whether background work should leave a partition's verdicts, which the rest of a backlog would undo.
func (s *Scheduler) defers(p record.Partition) bool {
	since := s.partitions[p].deferred.Load()
	return since != nil && (time.Since(*since) < leastDeferral || time.Since(*since) < longestDeferral && s.Merging())
}

// Run works until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, loop := range []func(context.Context){s.sweep, s.tend, s.audit} {
		wg.Go(func() { loop(ctx) })
	}
	wg.Go(func() { s.Pacer.Run(ctx, func() { s.judgeUploads(ctx) }) })
	for {
		wake, board, keeper := s.wake.Wait(), s.Board.Changed(), s.Keeper.Changed()
		s.Policy()
		var again <-chan time.Time
		for _, p := range record.AllPartitions() {
			switch a := &s.partitions[p]; {
			case s.defers(p) && a.built.Load():
				if again == nil {
					again = time.After(leastDeferral / 3)
				}
			case (a.arrivals.Load() == 0 || !a.built.Load()) && a.due.Swap(false):
				s.Prepare(p) // so that a summary is retired before its last records are judged
				wg.Go(func() { s.borrowOrJudge(ctx, p) })
			}
		}
		select {
		case <-again:
		case <-wake:
		case <-board:
		case <-keeper:
		case <-ctx.Done():
			return
		}
	}
}

// judge settles a partition, unless only single writes have changed it.
func (s *Scheduler) judge(ctx context.Context, p record.Partition) {
	part := s.Picture.Partition(p)
	defer s.coreIfBehind(p, part)()
	if ctx.Err() == nil && part.Behind() {
		part.SettleAhead()
	}
	s.partitions[p].built.Store(true)
}

// Built reports whether a partition's picture has been opened or rebuilt since the store started.
func (s *Scheduler) Built(p record.Partition) bool { return s.partitions[p].built.Load() }

// coreIfBehind waits for a partition's turn, and then for a core if it is still behind. Several
// arrivals may want it judged at once, and must not hold a core each for that.
func (s *Scheduler) coreIfBehind(p record.Partition, part *picture.Partition) (done func()) {
	turn := s.partitions[p].turn
	if turn <- struct{}{}; !part.Behind() {
		<-turn
		return func() {}
	}
	giveBack := s.ToJudge()
	return func() { giveBack(); <-turn }
}
