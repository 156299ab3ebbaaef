package linking

import (
	"context"
	"errors"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// Run judges this store's groups in the background until ctx ends, so that they are ready for a list, and for comparison with
// another replica's. No answer depends on it. It rests for far longer than it works, and calls nobody unless something is due.
func (s *Service) Run(ctx context.Context) {
	defer func() {
		s.stop()
		for _, t := range [...]turn{s.rows.turn, s.claims.turn} { // a reader's work may be going on
			t <- struct{}{}
			<-t
		}
	}()
	const leastRest, restAfterFailure = 2 * time.Second, 15 * time.Second
	for rest := leastRest; store.Rest(ctx, s.store, rest); {
		began := time.Now()
		if err := s.judgeWhatIsDue(ctx); err != nil {
			rest = restAfterFailure
		} else {
			rest = max(leastRest, 20*time.Since(began))
		}
	}
}

// judgeWhatIsDue is a list of this store's partitions that reads nothing.
func (s *Service) judgeWhatIsDue(ctx context.Context) error {
	var held []record.Partition
	due := false
	for shard := range s.store.Held() {
		held, due = append(held, shard.Partition), due || shard.Picture.GroupsDue()
	}
	if !due || store.TakesBacklog(s.store) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	ctx, _, err := s.Grouped(context.WithValue(ctx, leisureKey{}, true), nil, false)
	if err == nil {
		_, _, err = judgedQuery.Ask(ctx, s.store, held, false, struct{}{})
	}
	return err
}

// leisureKey marks the context of a list that nobody waits for.
type leisureKey struct{}

// errMerging ends such a list, whose verdicts a backlog is about to undo.
var errMerging = errors.New("a merge has begun")

var judgedQuery = store.Query[struct{}, struct{}]{
	Name: "judged",
	Run:  func(context.Context, []store.Shard, struct{}) (struct{}, error) { return struct{}{}, nil },
}
