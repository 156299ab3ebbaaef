package past

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/store"
)

// A store that has just taken over the journal, or has just started, did not see when the documents that it finds came.
// So every store remembers until when it lacked each one. None had been published while a majority lacked it.

// lacks is what one store remembers of that.
type lacks struct {
	mu      sync.Mutex
	started time.Time
	state   *metadata.State  // at the last look, or nil
	looked  Time             // before which it held no more than that
	until   map[shortID]Time // of each document in that; zero if it does not know
}

// lookAtDocuments returns until when this store lacked each of some.
func (s *Service) lookAtDocuments(ids ...shortID) (until []Time) {
	l := &s.lacks
	l.mu.Lock()
	defer l.mu.Unlock()
	note := func(came []metadata.Held) {
		for _, h := range came {
			l.until[shortID(h.ID[:])] = l.looked
		}
	}
	if now := s.lately(); now != (Time{}) {
		if l.state == nil {
			l.state, l.until = s.opened.documents, map[shortID]Time{}
			if note(l.state.Held()); s.opened.era != 0 { // an empty disk shows nothing
				l.looked = Time{Era: now.Era, MS: now.MS - time.Since(l.started).Milliseconds()}
			}
		}
		if state := s.store.Board.State(); state != l.state {
			note(state.Since(l.state))
			l.state = state
		}
		l.looked = now
	}
	for _, id := range ids {
		t, held := l.until[id]
		if !held {
			t = l.looked
		}
		until = append(until, t)
	}
	return until
}

func (s *Service) lackedQuery() store.Query[[]shortID, map[string][]Time] {
	return store.Query[[]shortID, map[string][]Time]{
		Name: "past/lacked",
		Run: func(ctx context.Context, shards []store.Shard, ids []shortID) (map[string][]Time, error) {
			s.store.Keeper.AwaitEstimate(ctx)
			return map[string][]Time{shards[0].Store: s.lookAtDocuments(ids...)}, nil
		},
	}
}

// lackedUntil returns, for each of some documents, a time before which it had not been published. It leaves out those for which it has none.
func (s *Service) lackedUntil(ctx context.Context, ids []shortID) map[shortID]Time {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	replies, _, err := s.lackedQuery().AskWith(ctx, s.store, nil, store.ReadOptions{Prefer: s.FirstReplica}, ids)
	byStore := map[string][]Time{}
	for _, reply := range replies {
		maps.Copy(byStore, reply)
	}
	majority := placement.Majority(len(s.store.Board.State().Map(s.store.Identity.Network).Stores))
	each := map[shortID]Time{}
	for i := 0; i < len(ids) && err == nil && len(byStore) >= majority; i++ {
		var times []Time
		for _, until := range byStore {
			times = append(times, until[i])
		}
		if slices.SortFunc(times, Time.Compare); times[len(times)-majority] != (Time{}) {
			each[ids[i]] = times[len(times)-majority]
		}
	}
	return each
}

// stoodUntil returns a time until which the policy was still that of the journal's last entry, given the documents since. It is zero if it knows none.
func (r *registrar) stoodUntil(ctx context.Context, s *Service, state *metadata.State, came []shortID) Time {
	dated := s.lackedUntil(ctx, came)
	if len(dated) == 0 {
		return Time{}
	} else if len(dated) < len(came) { // a store's folder gives it some as it starts, which seldom bear on the policy
		c := charterOf(state, slices.DeleteFunc(state.Documents(), func(doc metadata.Document) bool { return dated[shortIDOf(doc)] != Time{} }))
		if c.State.PolicyVersionOf(r.rule, c.Policy.Order) != r.policy {
			return Time{}
		}
	}
	return slices.MinFunc(slices.Collect(maps.Values(dated)), Time.Compare)
}
