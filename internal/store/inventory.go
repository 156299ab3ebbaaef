package store

import (
	"context"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/federation/leaving"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func openCatalog(s *Store) *catalog.Catalog {
	q := listQuery(s)
	taker := &catalog.Taker{
		Identity: s.Identity, Board: s.Board, Keeper: s.Keeper, Layout: s.layout, Current: s.Current,
		List: func(ctx context.Context, parts []record.Partition, scope inventory.Scope) ([]catalog.Listing, error) {
			listings, _, err := q.Ask(ctx, s, parts, false, scope)
			return listings, err
		},
		ListAt: func(ctx context.Context, name string, parts []record.Partition) (catalog.Listing, error) {
			req := queryRequest[inventory.Scope]{Partitions: parts, Stale: true, Request: inventory.Whole}
			reply, err := peers.Ask(ctx, s.peers.Get(name), (*peers.Peer).Stalled, q.method(), q.server(s), req)
			return reply.Response, err
		},
		WithMajority: func() []record.Partition { return s.withMajority(s.layout(), record.AllPartitions()) },
	}
	return catalog.Open(s.ctx, catalog.Config{
		Identity: s.Identity, Board: s.Board, Routes: s.Routes, Peers: s.peers, Disk: s.Disk, Log: s.Log, Taker: taker,
		Later: s.standing.Later, SaveDocuments: s.saveDocuments, Fault: s.notePartnerFault, Merging: s.activity.merging, Frontier: s.ledger.Visible,
		Envoy:       func(origin string) string { return s.Puller.Envoy(origin) },
		HoldsPoint:  s.sites.MayHaveTwo,
		Heard:       func(origin string, at point) { s.standing.HearPoint(origin, at, false) },
		HeedPartner: s.heedPartner,
		Summarised:  func(ctx context.Context) ([]summarysync.Key, error) { return ArchivesOf(s).Summarised(ctx) },
	})
}

func newLister(s *Store) *leaving.Lister {
	return &leaving.Lister{
		Identity: s.Identity, Board: s.Board, Keeper: s.Keeper, Peers: s.peers, Lease: s.lease, Disk: s.Disk,
		Frontier: s.ledger.Visible, KnowsRevocations: s.Losses.KnowsRevocations,
		Ready: func() bool {
			all := record.AllPartitions()
			return s.Ready() && len(s.standing.Unconfirmed(all)) == 0 && !s.Losses.Suspects(all)
		},
	}
}

func listQuery(s *Store) Query[inventory.Scope, catalog.Listing] {
	return Query[inventory.Scope, catalog.Listing]{"inventory", func(_ context.Context, shards []Shard, scope inventory.Scope) (catalog.Listing, error) {
		out := catalog.Listing{Store: s.name}
		for _, shard := range shards {
			if !s.standing.Ready(s.layout(), shard.Partition) {
				return out, peers.NotReady(s.name)
			}
			if scope != inventory.Whole {
				out.Creditors = s.creditors(out.Creditors, shard.Partition)
			}
			held := s.frontier(shard.Partition, func(log frontier.Log) bool { return scope.Has(s.home, log) })
			if scope != inventory.Whole {
				held = held.Without(s.ledger.Recalled(shard.Partition))
			}
			out.Partitions, out.Spans = append(out.Partitions, shard.Partition), append(out.Spans, held.Minus(nil)...)
			out.Unconfirmed = out.Unconfirmed || shard.Picture.Unconfirmed()
			if s.Board.State().Sharing().MayCopy(s.home) {
				out.Copied = append(out.Copied, s.copier.Copied(shard.Partition, held).Spans()...)
			}
		}
		return out, nil
	}}
}
