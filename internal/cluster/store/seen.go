package store

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

type seenKey struct{}

// HavingSeen returns a context for the queries of a reader who has had an answer with
// these import points from another store, and is not to be shown less of the partners' reports.
func HavingSeen(ctx context.Context, imports map[string]Import) (context.Context, error) {
	seen, err := reachShown(imports)
	if err != nil || len(imports) == 0 {
		return ctx, err
	}
	return context.WithValue(ctx, seenKey{}, &seen), nil
}

// SeeingAs returns ctx for queries that are to show no less than those of a reader, and whether that one has seen anything.
func SeeingAs(ctx, reader context.Context) (context.Context, bool) {
	seen := seenBy(reader)
	return context.WithValue(ctx, seenKey{}, seen), seen != nil
}

func seenBy(ctx context.Context) *reach {
	seen, _ := ctx.Value(seenKey{}).(*reach)
	return seen
}

// catchUpWithBacklog is for what the barrier leaves out: a backlog in a merge, and the summary that stands for one.
// The points cannot be insisted on, since each partition has its own, and they stand still while the link is down. So the
// read is passed on only if another replica has reached a point that this one has not, by records or by a summary.
func (s *Store) catchUpWithBacklog(ctx context.Context, l layout, parts []record.Partition, seen *reach) error {
	if seen == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, importPatience)
	defer cancel()
	var others errgroup.Group
	for _, name := range replicasOf(l, parts) {
		shared := slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return !slices.Contains(l.Now.Replicas(p), name) })
		if p := s.peer(name); !p.Self() && !p.Suspect() && len(shared) > 0 {
			others.Go(func() error { return s.meetOverImports(ctx, l, p, shared, seen) })
		}
	}
	return others.Wait()
}

// meetOverImports fails only if the peer should answer in this store's place.
func (s *Store) meetOverImports(ctx context.Context, l layout, p *peer, parts []record.Partition, seen *reach) error {
	reply, err := peers.Ask(ctx, p.Peer, (*peers.Peer).Suspect, callImported, nil, s.holding(parts, s.isImported))
	if err != nil {
		return nil //nolint:nilerr // what it alone holds was never on a majority
	}
	if s.reaches(reply.Reach, seen.Pictures) {
		if own, _ := s.reachOf(parts, s.summaries.Glance); !s.reaches(own, seen.Pictures) {
			return peers.NotReady(s.name)
		}
	}
	if s.learnFrom(ctx, p, reply.Governance) == nil && s.takeImports(ctx, l, p, s.ledger.Lacks(reply.Offers...)) {
		return nil
	}
	own := s.importPoints(parts).Imports
	for origin, at := range seen.Imports {
		if !s.covers(origin, own[origin], at) && s.covers(origin, reply.Reach.Imports[origin], at) {
			return peers.NotReady(s.name)
		}
	}
	return nil
}

const callImported rpc.Method[holding, importedReply] = "store/imported"

type importedReply struct {
	Reach      reach
	Offers     []frontier.Span
	Governance uint64
}

func (s *Store) serveImported(_ context.Context, h holding) (importedReply, error) {
	if err := h.check(); err != nil {
		return importedReply{}, err
	}
	var reply importedReply
	reply.Reach, _ = s.reachOf(h.Partitions, s.summaries.Glance)
	for i, p := range h.Partitions {
		reply.Offers = append(reply.Offers, s.frontier(p, s.isImported).Beyond(h.Summaries[i])...)
	}
	reply.Governance = s.Board.Governance()
	return reply, nil
}
