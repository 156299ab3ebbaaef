package linking

import (
	"context"
	"time"

	"example.org/entente/internal/cluster/judging"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/progress"
	"example.org/entente/internal/store"
)

// Run judges this store's groups in the background until ctx ends, so that they are ready for a list, and for comparison with
// another replica's. No answer depends on it. While writes come it rests for far longer than it works. It calls nobody unless something is due.
func (s *Service) Run(ctx context.Context) {
	defer func() {
		s.stop()
		for _, t := range [...]turn{s.rows.turn, s.claims.turn} { // a reader's work may be going on
			t <- struct{}{}
			<-t
		}
	}()
	policy := s.store.Policy()
	for live := host.Sleep(ctx, leastRest); live; {
		if now := s.store.Policy(); now != policy && s.Due() {
			policy = now
			host.Sleep(ctx, awaitBacklog)
		}
		began := time.Now()
		err := s.judgeWhatIsDue(ctx)
		worked := time.Since(began)
		if err != nil {
			host.Sleep(ctx, restAfterFailure-leastRest)
		}
		live = s.rest(ctx, worked)
	}
}

const leastRest, restAfterFailure = 2 * time.Second, 15 * time.Second

// awaitBacklog is how long a new policy is left for a merge to begin, as one does after a crossing.
const awaitBacklog = 3 * time.Second

// rest follows some work. It ends early when writes pause. It reports whether ctx is still live.
func (s *Service) rest(ctx context.Context, worked time.Duration) bool {
	wanted, pause := max(leastRest, 20*worked), max(leastRest, worked/5)
	resting, wake := context.WithCancel(ctx)
	defer wake()
	if wanted > leastRest {
		host.Go(func() {
			defer wake()
			for before := store.Arrived(s.store); host.Sleep(resting, pause) && store.Arrived(s.store) != before; {
				before = store.Arrived(s.store)
			}
		})
	}
	host.Sleep(resting, min(wanted, judging.LongestRest))
	return ctx.Err() == nil
}

// Due implements store.Groups.
func (s *Service) Due() bool {
	due := s.unfinished.Load()
	for shard := range s.store.Held() {
		due = due || shard.Picture.GroupsDue()
	}
	return due
}

// judgeWhatIsDue is a list of this store's partitions that reads nothing. It gives way to the rounds of readers.
func (s *Service) judgeWhatIsDue(ctx context.Context) error {
	if len(s.rows.turn) > 0 || !s.Due() || store.TakesBacklog(s.store) || store.Flooded(s.store) {
		return nil
	}
	var held []record.Partition
	for shard := range s.store.Held() {
		held = append(held, shard.Partition)
	}
	arrived := store.Arrived(s.store)
	s.unfinished.Store(true)
	ctx, cancel := progress.WithPatience(ctx, patience)
	defer cancel()
	go s.endAtMerge(ctx, cancel)
	ctx, _, err := s.Grouped(context.WithValue(ctx, leisureKey{}, true), nil, false)
	if err == nil {
		_, _, err = judgedQuery.Ask(ctx, s.store, held, false, struct{}{})
	}
	s.unfinished.Store(err != nil || store.Arrived(s.store) != arrived)
	return err
}

// endAtMerge ends a list that nobody waits for, and its round, when a backlog is about to undo their verdicts.
func (s *Service) endAtMerge(ctx context.Context, end func()) {
	for host.Sleep(ctx, 100*time.Millisecond) && !store.TakesBacklog(s.store) {
		continue
	}
	end()
}

// leisureKey marks the context of a list that nobody waits for.
type leisureKey struct{}

var judgedQuery = store.Query[struct{}, struct{}]{
	Name: "judged",
	Run:  func(context.Context, []store.Shard, struct{}) (struct{}, error) { return struct{}{}, nil },
}
