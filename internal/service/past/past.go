// Package past notes what a network held at each time, and rebuilds the picture of any such time from the logs.
//
//	recorder.go   the first live replica of a partition saves a checkpoint when the partition has changed
//	documents.go  that of the journal's partition saves when each document came
//	lacked.go     which, if it did not see that, the other stores can tell it
//	voided.go     and keeps those that a retirement voids
//	partner.go    a partner is behind if its link is down, or its import point is ten seconds late
//	lag.go        each store notes when that begins and ends
//	snapshot.go   and what it then held, which becomes a checkpoint
//	marks.go      unless another store denies the lag, it saves that checkpoint's date
//	settle.go     the journal's first live replica makes merges of those dates
//	merges.go     and its entries give their list, whichever stores saved them
//	points.go     the journal also has the import points of partitions that did not change
//	labels.go     a time that is asked for is found among the eras
//	charter.go    and the journal gives its documents
//	rebuild.go    a replica judges exactly the records of its last checkpoint, under the documents of that time
//	blurred.go    if its blocks cannot tell those from later ones, their stamps may
//	groups.go     with those of linked ids and twins
//	comparison.go a merge, or the span between any two times, names two such pictures
//	former.go     the earlier lacks the merge's documents too
//	unsure.go     if no checkpoint says just what had come before it, some records are unsure
//	arrivals.go   what came from other networks is what each checkpoint added
//
// Package checkpoints stores and finds them, and package differences compares two pictures.
//
// Invariants:
//
//   - No verdict is stored.
//   - A past picture has exactly the records of its checkpoint, or the replica refuses. If all do, it is unsure.
//   - An idle network writes nothing here, and makes no calls.
package past

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/store"
)

// A Service is one store's. It is safe for concurrent use.
type Service struct {
	// MayHaveChanged says whether what a When leaves out may have changed some fact. It must be set before Run.
	MayHaveChanged func(context.Context, When) bool

	// recordedUntil has, for each partition, a time before which a majority held no more than its checkpoints say.
	recordedUntil [record.Partitions]atomic.Pointer[Time]
	lastDated     atomic.Pointer[Time] // the date of the last checkpoint that this store made

	store     *store.Store
	speller   *spelling.Speller
	opened    *baseline
	policies  policies
	lacks     lacks
	lags      lags
	snapshots snapshots
	inbox     inbox
	wake      host.Signal // there are snapshots to save, or marks to read
	moments   moments
	pace      pace
	replays   *semaphore.Weighted
}

// New returns the Service of a store that has yet to run.
func New(s *store.Store, speller *spelling.Speller) *Service {
	service := &Service{
		store: s, speller: speller, opened: baselineOf(s), lacks: lacks{started: time.Now()},
		lags: lags{of: map[string]*lag{}}, inbox: inbox{unread: map[string]news{}},
		replays: semaphore.NewWeighted(replaysAtOnce(s.Budget)),
	}
	service.lastDated.Store(new(Time))
	return service
}

// Register lets other stores ask this one.
func (s *Service) Register(home *http.ServeMux) {
	journalQuery.Register(s.store, home)
	arrivalsQuery.Register(s.store, home)
	callLag.Handle(home, peers.FromStore(s.serveLag))
	marksQuery.Register(s.store, home)
	s.importedQuery().Register(s.store, home)
	s.lackedQuery().Register(s.store, home)
	s.heldQuery().Register(s.store, home)
	s.membersQuery().Register(s.store, home)
	s.twinnedQuery().Register(s.store, home)
	s.progressQuery().Register(s.store, home)
}

// Run saves checkpoints until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { s.followLags(ctx) })
	beside.Go(func() { s.markLags(ctx) })
	r := &recorder{Service: s}
	var k *keeper
	for wake := s.wake.Wait(); host.Pause(ctx, checkpoints.LookEvery, wake); {
		wake = s.wake.Wait()
		led := s.store.LedShards()
		s.pace.sample(led)
		s.lookAtDocuments()
		if !leads(led, journalPartition) {
			k = nil
		} else if k == nil {
			k = &keeper{recorder: r}
		}
		for _, look := range []func(context.Context, []store.Shard) error{r.look, k.look} {
			ctx, cancel := context.WithTimeout(ctx, checkpoints.CallTimeout)
			if err := look(ctx, led); err != nil {
				s.store.Log.Debug("save checkpoints", "error", err)
			}
			cancel()
		}
	}
}

func leads(led []store.Shard, p record.Partition) bool {
	for i := range led {
		if led[i].Partition == p {
			return true
		}
	}
	return false
}

// Instant returns a time among those of all networks.
func (s *Service) Instant(t Time) timeline.Instant {
	return timeline.Instant{EraKey: timeline.EraKey{Network: s.store.Identity.Network, Era: t.Era}, MS: t.MS}
}

// now returns a whole tick that is no earlier than the call.
func (s *Service) now(ctx context.Context) (Time, error) {
	now, err := s.store.Keeper.Now(ctx)
	return Time{Era: now.Era, MS: int64(timeline.TickAtOrAfter(now.Latest)) * timeline.TickMS}, err
}

// lately returns a time that has just passed by this store's own clock, or zero if it has none.
func (s *Service) lately() Time { return tickBefore(s.store.Keeper.ExactEstimate()) }

// caughtUp returns a time before which this replica lacks nothing that a majority of a partition's held, or zero.
func (s *Service) caughtUp(p record.Partition) Time {
	return tickBefore(store.CaughtUpTo(s.store, p))
}

func tickBefore(t timeline.Instant, known bool) Time {
	if !known {
		return Time{}
	}
	return Time{Era: t.Era, MS: t.MS - timeline.TickMS}
}

// entry returns a record of something that came between two times. The first may be zero.
func (s *Service) entry(thing, format string, seq uint64, value []byte, since, by Time) record.Record {
	stamp := record.Stamp{Era: by.Era, Earliest: record.NoEarliest, Latest: timeline.TickAtOrAfter(by.MS)}
	if since.Era == by.Era {
		stamp.Earliest = min(timeline.TickAtOrBefore(since.MS), stamp.Latest)
	}
	id := s.store.Identity
	return record.Record{
		Thing: thing, Attribute: format, Teller: tellerOf(id.Network, id.Node), Seq: seq,
		Value: record.TextValue(string(value)), ObservedAt: record.NoReading, Stamp: stamp, HomeOnly: true,
	}
}

func tellerOf(network, store string) *record.Teller {
	return record.Intern(network, store, record.CheckpointBoot, "", "")
}

// FirstReplica names the store to ask first about a partition's past, so that the work is shared and its results are found again.
func (s *Service) FirstReplica(p record.Partition) string {
	return cmp.Or(s.store.Board.State().Map(s.store.Identity.Network).Replicas(p)...)
}

// A Time is one on this network's own timeline.
type Time = checkpoints.Time

// Since is all of a network's records and documents that came after a time.
type Since = checkpoints.Since
