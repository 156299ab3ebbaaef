package store

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
)

// An exporter is a store as a watch.Replica.
type exporter struct{ store *Store }

// MayServe needs the lease, which whoever publishes a sharing rule or a pause waits out.
func (x exporter) MayServe(watcher string) error {
	if err := x.store.Current(x.store.ctx); err != nil {
		return err
	}
	return x.store.unlessPaused(watcher)
}

func (x exporter) Withholds(watcher string) func(origin string) bool {
	state := x.store.Board.State()
	return func(origin string) bool { return state.Withholds(origin, watcher) }
}

func (x exporter) Sharing() *sharing.Rules { return x.store.Board.State().Sharing() }

func (x exporter) Copied(p record.Partition, held frontier.Frontier) frontier.Frontier {
	return x.store.copier.Copied(p, held)
}

func (x exporter) Governance(watcher string) uint64 { return x.store.Board.GovernanceFor(watcher) }

func (x exporter) Stores() int { return len(x.store.layout().Now.Stores) }

func (x exporter) Partners() int { return len(x.store.Board.State().Partners()) }

func (x exporter) Floor() (point, bool) {
	now, ok := x.store.Keeper.Floor()
	return point{Era: now.Era, MS: now.Earliest}, ok
}

// ConfirmTime has the time confirmed, which an idle store last did seconds ago. A summary
// is asked for with a watch's first point, and has no other until all of it has crossed.
func (x exporter) ConfirmTime(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, _ = x.store.Keeper.Now(ctx) // the old floor is still true
}

// An exportRound is a watch.Round.
type exportRound struct {
	store  *Store
	layout layout
	losses [record.Partitions]int
	open   []metadata.Loss // when it began
}

func (x exporter) Round() watch.Round {
	return &exportRound{x.store, x.store.layout(), x.store.standing.LossCounts(), x.store.Board.State().OpenLosses()}
}

// Ready leaves a partition to the other replicas while this store might offer what it cannot read, or cannot store what it should pass on.
func (r *exportRound) Ready(p record.Partition) bool {
	s := r.store
	return s.standing.Ready(r.layout, p) && (s.ledger.Unreadable() == nil && !s.failing() || !s.othersKeep(r.layout, p))
}

func (r *exportRound) Intact() error {
	if r.store.standing.LossCounts() != r.losses {
		return peers.NotReady(r.store.name)
	}
	return nil
}

// Confirm is barrier for as many of the partitions as have a majority. It returns the others, and those of which a read would be unconfirmed.
func (r *exportRound) Confirm(ctx context.Context, parts []record.Partition) (except, unconfirmed []record.Partition, ok bool) {
	s, l := r.store, r.layout
	confirms := func(parts []record.Partition) bool {
		suspected := s.Losses.Suspected(parts) // see beginRead
		unsure, err := s.barrier.CatchUp(ctx, l, parts)
		unconfirmed = slices.Concat(unsure, suspected, s.Losses.Suspected(parts))
		return err == nil && s.Losses.UnlessWhole(parts) == nil && !slices.ContainsFunc(parts, r.wasLost)
	}
	if confirms(parts) {
		return nil, unconfirmed, true
	}
	rest := s.withMajority(l, parts)
	except = slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return slices.Contains(rest, p) })
	ok = len(rest) > 0 && len(except) > 0 && confirms(rest)
	return except, unconfirmed, ok
}

func (r *exportRound) wasLost(p record.Partition) bool {
	return slices.ContainsFunc(r.open, func(loss metadata.Loss) bool { return slices.Contains(loss.Partitions, p) })
}

// Creditors returns, by partner, those of some partitions in which it may be owed something. See debts.go.
func (r *exportRound) Creditors(parts []record.Partition) (all map[string][]record.Partition) {
	for _, p := range parts {
		all = r.store.creditors(all, p)
	}
	return all
}

// withMajority returns those of some partitions of which most replicas are believed to be at work.
func (s *Store) withMajority(l layout, parts []record.Partition) []record.Partition {
	return slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool {
		return !s.peers.HasMajority(l, p, func(peer *peers.Peer) bool { return !s.keeps(l, peer.Name, p) })
	})
}
