package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"entente/internal/answer"
	"entente/internal/frontier"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/trust"
)

// homeOnlyGrace is how long a store that has no majority goes on showing what is
// home-only to tokens that may since have been revoked.
const homeOnlyGrace = 10 * time.Minute

// unlessPaused fails if the link to a partner is paused. Its gateway enforces
// that too, but may hear of it later than the records made since. So may the partner
// hear that it is not to relay them, so it is told before it is sent anything more.
func (s *Store) unlessPaused(partner string) error {
	if err := s.linkOpen(partner); err != nil {
		return err
	}
	pauses := s.Board.State().Pauses()
	sum := sha256.Sum256(trust.Join(pauses))
	if told, _ := s.governing.told.Load(partner); len(pauses) == 0 || told == sum {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	if err := s.Board.Tell(ctx, partner, pauses); err != nil {
		return fmt.Errorf("%w: tell %s whom not to relay to: %w", rpc.ErrUnavailable, partner, err)
	}
	s.governing.told.Store(partner, sum)
	return nil
}

// linkOpen does not rely on the gateway either to know who is still a member.
func (s *Store) linkOpen(partner string) error {
	_ = s.Current(s.ctx) // with no majority, it goes by what it has
	if !slices.Contains(s.Board.State().Partners(), partner) {
		return fmt.Errorf("%w: %s has no treaty in force with %.70q", rpc.ErrUnavailable, s.home, partner)
	}
	if s.Board.State().Paused(partner) {
		return fmt.Errorf("%w: %s has paused its link to %s", rpc.ErrUnavailable, s.home, partner)
	}
	return nil
}

type readerKey struct{}

// ForReader returns a context whose queries end with check, once this store has the
// documents of the replicas that answered. A token is checked on arrival by a store
// that may be behind; only the barrier shows that it has not been revoked.
func ForReader(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, readerKey{}, check)
}

// A Discreet response says whether it shows anything that is home-only. Any other is
// taken to, if its partitions have a home-only record.
type Discreet interface{ ShowsHomeOnly() bool }

// withhold says why an answer without a majority may not be given.
func (s *Store) withhold(response any, parts []record.Partition) error {
	if s.currentSince(time.Now().Add(-homeOnlyGrace)) {
		return nil
	}
	var shows bool
	switch r := response.(type) {
	case Discreet:
		shows = r.ShowsHomeOnly()
	case []answer.Verdict:
		shows = slices.ContainsFunc(r, func(v answer.Verdict) bool { return v.HomeOnly })
	default:
		shows = slices.ContainsFunc(parts, func(p record.Partition) bool {
			return len(s.frontier(p, func(log frontier.Log) bool { return log.Lane == frontier.Home })) > 0
		})
	}
	if shows {
		return fmt.Errorf("%w: the answer rests on a home-only report, and %s has not reached a majority for %s, so it cannot tell whether the token has been revoked",
			rpc.ErrUnavailable, s.name, homeOnlyGrace)
	}
	return nil
}

// LedShards returns, with no barrier, the partitions of which this store is the first working replica.
func (s *Store) LedShards() (shards []Shard) {
	l := s.layout()
	for _, p := range allPartitions() {
		replicas := l.now.Replicas(p)
		if first := slices.IndexFunc(replicas, func(name string) bool { return !s.peer(name).dead() }); s.ready(l, p) && first >= 0 && replicas[first] == s.name {
			shards = append(shards, s.shard(p))
		}
	}
	return shards
}

// PrivateRecords returns how many of the network's own records the partition holds.
func (s Shard) PrivateRecords() int {
	return frontier.Count(s.ledger.Frontier(s.Partition).Only(func(log frontier.Log) bool { return log.Lane == frontier.Private }).Minus(nil))
}
