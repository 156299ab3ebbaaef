package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
)

// judging keeps verdicts up to date in the background. Reads do not depend on
// it, as each settles what it needs; it only keeps them from having much to do.
type judging struct {
	arrivals [record.Partitions]atomic.Int32              // large blocks on their way in
	deferred [record.Partitions]atomic.Pointer[time.Time] // since when more have been expected; see Store.defers
	due      [record.Partitions]atomic.Bool
	turns    [record.Partitions]chan struct{} // see Store.coreIfBehind
	wake     host.Signal

	mu    sync.Mutex
	state *metadata.State
	order *timeline.Order
}

// arriving holds a partition's verdicts back until a large block is in.
func (j *judging) arriving(span frontier.Span) (arrived func()) {
	if span.Len() < logstore.SmallBlock {
		return func() {}
	}
	p := span.Log.Partition
	j.arrivals[p].Add(1)
	return func() {
		j.due[p].Store(true)
		j.arrivals[p].Add(-1)
		j.wake.Raise()
	}
}

// expect defers a partition's verdicts after a consignment that is unfinished, and no longer after one that is not.
func (j *judging) expect(c consignment) {
	var since *time.Time
	if c.unfinished {
		since = new(time.Now())
	}
	for _, b := range c.blocks {
		if c.reduction != nil || b.Span.Len() >= logstore.SmallBlock {
			j.deferred[b.Span.Log.Partition].Store(since)
		}
	}
}

// A partition's verdicts are deferred for leastDeferral, which is time for a backlog to begin, and in a merge for up to longestDeferral.
const leastDeferral, longestDeferral = 3 * time.Second, time.Minute

// defers reports whether background work should leave a partition's verdicts, which the rest of a backlog would undo.
func (s *Store) defers(p record.Partition) bool {
	since := s.judging.deferred[p].Load()
	return since != nil && (time.Since(*since) < leastDeferral || time.Since(*since) < longestDeferral && s.activity.merging())
}

// pin begins a read of some shards, after its barrier. It is picture.Picture.Pin for them.
func (s *Store) pin(version string, shards []Shard) *verdict.Policy {
	s.Policy()
	reads := make([]*picture.Partition, len(shards))
	for i := range shards {
		reads[i], shards[i].counted = shards[i].Picture, shards[i].census.begun.Load()
	}
	return s.picture.Pin(version, reads...)
}

// Policy returns the policy under which a read that begins now is answered.
func (s *Store) Policy() *verdict.Policy {
	j := &s.judging
	j.mu.Lock()
	defer j.mu.Unlock()
	if state, order := s.Board.State(), s.Keeper.Order(); state != j.state || order != j.order {
		// A name that was revoked under an alias may be learnt after the alias, which changed the version.
		// Nor does the version tell of home-only lists.
		unversioned := j.state != nil && len(j.state.Revoked()) != len(state.Revoked()) || !slices.Equal(state.Overlaps(), s.picture.Policy().Overlaps)
		j.state, j.order = state, order
		if state.PolicyVersion(order) != s.picture.Policy().Version || unversioned {
			was, now := s.picture.Policy(), state.Policy(order)
			s.picture.SetPolicy(now)
			// A crossing, and a partner's revocations, come with the link and just before its backlog.
			sameTreaty := was.Treaty != nil && len(was.Earlier) == len(now.Earlier)
			for p := range j.due {
				if sameTreaty {
					j.deferred[p].Store(new(time.Now()))
				}
				j.due[p].Store(true)
			}
			j.wake.Raise()
		}
	}
	return s.picture.Policy()
}

func (s *Store) runJudging() {
	j := &s.judging
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(s.sweepVerdicts)
	wg.Go(s.tendPicture)
	wg.Go(s.auditPicture)
	for p := range j.due {
		j.due[p].Store(true)
	}
	for {
		wake, board, keeper := j.wake.Wait(), s.Board.Changed(), s.Keeper.Changed()
		s.Policy()
		var again <-chan time.Time
		for _, p := range record.AllPartitions() {
			switch {
			case s.defers(p):
				if again == nil {
					again = time.After(leastDeferral / 3)
				}
			case j.arrivals[p].Load() == 0 && j.due[p].Swap(false):
				s.lookAt(p) // so that a summary is retired before its last records are judged
				wg.Go(func() { s.judgeArrivals(p) })
			}
		}
		select {
		case <-again:
		case <-wake:
		case <-board:
		case <-keeper:
		case <-s.ctx.Done():
			return
		}
	}
}

// judgeArrivals settles a partition, unless only single writes have changed it.
func (s *Store) judgeArrivals(p record.Partition) {
	part := s.picture.Partition(p)
	defer s.coreIfBehind(p, part)()
	if s.ctx.Err() == nil && part.Behind() {
		part.Settle()
	}
}

// coreIfBehind waits for a partition's turn, and then for a core if it is still behind. Several
// arrivals may want it judged at once, and must not hold a core each for that.
func (s *Store) coreIfBehind(p record.Partition, part *picture.Partition) (done func()) {
	turn := s.judging.turns[p]
	if turn <- struct{}{}; !part.Behind() {
		<-turn
		return func() {}
	}
	giveBack := s.cores.takeFor(verdictWork)
	return func() { giveBack(); <-turn }
}

// sweepVerdicts takes in what single writes have changed. Under many writes a pass
// reads every run, so this rests for far longer than it works.
func (s *Store) sweepVerdicts() {
	for rest := time.Second; host.Pause(s.ctx, rest, nil); {
		start := time.Now()
		for _, p := range record.AllPartitions() {
			if s.ctx.Err() == nil && !s.activity.merging() && !s.defers(p) {
				s.picture.Partition(p).Settle()
			}
		}
		rest = min(max(time.Second, 40*time.Since(start)), 2*time.Minute)
	}
}
