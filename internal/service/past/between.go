package past

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
)

// Between is Comparison for all that came between two labels: of one network, or for "" of every one, home included. A zero end is the present.
func (s *Service) Between(ctx context.Context, from, to time.Time, network string, stale bool) (span answer.Merge, w When, _ error) {
	state := s.store.Board.State()
	origins := union(state.Others(), []string{state.Home()})
	switch {
	case network != "" && !slices.Contains(origins, network):
		return span, w, fmt.Errorf("%w: network: %.70q has never been a member", rpc.ErrRefused, network)
	case !to.IsZero() && !to.After(from):
		return span, w, fmt.Errorf("%w: to: is not after from", rpc.ErrRefused)
	case network != "":
		origins = []string{network}
	}
	first, _, known, err := s.resolve(ctx, "from", from, stale)
	if err != nil {
		return span, w, err
	}
	span = answer.Merge{Network: network, Began: from.UTC(), Linked: from.UTC()}
	w = When{At: endOfTime, Policy: s.store.Policy().Version, Stale: stale, Unsure: known.Unsure}
	if !to.IsZero() {
		last, _, known, err := s.resolve(ctx, "to", to, stale)
		if err != nil {
			return span, w, err
		}
		span.Ended, w.At, w.Policy, w.Unsure, w.Undated = new(to.UTC()), last.At, last.Policy, w.Unsure || known.Unsure, origins
	}
	for _, origin := range origins {
		w.Without = append(w.Without, Since{origin, first.At})
	}
	w.Cuts = w.Without
	return span, w, nil
}

// undated returns those records of a When's Undated that may have come by then, about some things or for nil about all.
func (s *Service) undated(shard store.Shard, w When, f found, things []string) ([]logstore.Excerpt, error) {
	maybe, err := undatedIn(shard, w, f)
	if err != nil {
		return nil, err
	}
	return s.unlessSavedAfter(shard, maybe, things, w.At)
}

// undatedIn returns the ranges that those lie in.
func undatedIn(shard store.Shard, w When, f found) (frontier.Frontier, error) {
	maybe := frontier.Of(f.maybe).Only(func(log frontier.Log) bool { return slices.Contains(w.Undated, log.Origin) })
	switch {
	case w.NotedBy == Time{} || len(maybe) == 0:
		return maybe, nil
	case f.at == w.At:
		return nil, nil
	}
	noted, err := find(shard, w.NotedBy)
	return frontier.Of(maybe.Minus(frontier.Of(maybe.Minus(noted.Held)))), err
}

// undatedThings returns, in order, the things of all of those.
func (s *Service) undatedThings(shard store.Shard, w When, f found) ([]string, error) {
	excerpts, err := s.undated(shard, w, f, nil)
	if err != nil {
		return nil, err
	}
	return thingsOf(excerpts)
}
