package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// unlessPaused fails if the link to a partner is paused. Its gateway enforces
// that too, but may hear of it later than the records made since. So may the partner
// hear that it is not to relay them, so it is told before it is sent anything more.
func (s *Store) unlessPaused(partner string) error {
	if err := s.linkOpen(partner); err != nil {
		return err
	}
	return s.tellPauses(s.ctx, partner)
}

// tellPauses returns once a partner has been given the pauses that stand, if it has not been already.
func (s *Store) tellPauses(ctx context.Context, partner string) error {
	pauses := s.Board.State().Pauses()
	sum := sha256.Sum256(trust.Join(pauses))
	if told, _ := s.governing.told.Load(partner); len(pauses) == 0 || told == sum {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := s.Board.Tell(ctx, partner, pauses); err != nil {
		return fmt.Errorf("%w: tell %s whom not to relay to: %w", rpc.ErrUnavailable, partner, err)
	}
	s.governing.told.Store(partner, sum)
	return nil
}

// Unheard returns the members that are not paused, and that this store cannot confirm to have heard of home's pauses. It first tries to tell them.
func (s *Store) Unheard(ctx context.Context) (members []string) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	state := s.Board.State()
	members = slices.DeleteFunc(slices.Clone(state.Partners()), state.Paused)
	var wg sync.WaitGroup
	for i, member := range members {
		wg.Go(func() {
			if s.tellPauses(ctx, member) == nil {
				members[i] = ""
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(members, func(member string) bool { return member == "" })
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

// ForReaders returns a context for a read that is shared. Its queries fetch the documents as for one reader, and each then calls CheckReader.
func ForReaders(ctx context.Context) context.Context {
	return ForReader(ctx, func() error { return nil })
}

// CheckReader makes the check that ForReader was given, if any.
func CheckReader(ctx context.Context) error {
	if check, ok := ctx.Value(readerKey{}).(func() error); ok {
		return check()
	}
	return nil
}

// LedShards returns, with no barrier, the partitions of which this store is the first working replica.
func (s *Store) LedShards() (shards []Shard) {
	l := s.layout()
	for _, p := range record.AllPartitions() {
		if s.standing.Ready(l, p) && s.peers.First(l.Now.Replicas(p)) == s.name {
			shards = append(shards, s.shard(p))
		}
	}
	return shards
}

// PrivateRecords returns how many of the network's own records the partition holds.
func (s Shard) PrivateRecords() int { return s.ledger.PrivateRecords(s.Partition) }
