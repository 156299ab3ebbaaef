package store

import (
	"context"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store/barrier"
)

func newBarrier(s *Store) *barrier.Barrier {
	return barrier.New(barrier.Config{
		Disk: s.Disk, Ledger: s.ledger, Peers: s.peers, Quorum: s.writer.Quorum, Summaries: s.summaries,
		Fetch: s.fetcher.Blocks, CatchUpMap: s.catchUpMap, Governance: s.Board.Governance, HeedImporter: s.heedImporter, SaveDocuments: s.saveDocuments,
		Address: s.Process.Address, CheckEnds: s.Process.CheckEnds, Accept: s.accept, Uncounted: s.standing.Uncounted, Unconfirmed: s.standing.Unconfirmed,
		OthersKeep: s.othersKeep, ImportPoint: s.importPoint,
		Sending: s.writer.Sending, AwaitPasses: s.verifier.AwaitPasses, Merging: s.activity.merging,
		Compare: func(ctx context.Context, p *peers.Peer, parts []record.Partition, question barrier.HoldsRequest) (barrier.Comparison, error) {
			req := compareRequest{From: s.Process.Address(), Holding: watch.HoldingOf(s.ledger, parts, s.isHome), Imported: watch.HoldingOf(s.ledger, parts, s.isImported), Question: question}
			reply, err := peers.Call(ctx, p, callCompare, req)
			if err == nil {
				err = s.Keeper.Heed(ctx, reply.Time)
			}
			return reply.Comparison, err
		},
		CopyPieces: func(ctx context.Context, from string, tips []summarysync.Tip) { s.peer(from).copyPieces(ctx, tips) },
		LearnFrom: func(ctx context.Context, from string, governance uint64) error {
			return s.learnFrom(ctx, s.peer(from), governance)
		},
		Keep: func(blocks []block.Block) (err error) {
			if err = s.keep(blocks); err != nil {
				s.standing.NoteRefusal(err)
			}
			return err
		},
	})
}

func (s *Store) isImported(log frontier.Log) bool { return !s.isHome(log) }

// beginRead brings this store's documents, time and logs up to date for a default read.
func (s *Store) beginRead(ctx context.Context, l layout, parts []record.Partition, insist bool) (unconfirmed bool, _ error) {
	if err := s.Current(ctx); err != nil {
		return false, err
	}
	s.Keeper.AwaitEstimate(ctx)
	// A suspicion may end during the barrier, by a hand-over that the barrier has missed.
	suspected := s.Losses.Suspects(parts)
	unconfirmed, err := s.barrier.BeginRead(ctx, l, parts, insist)
	return unconfirmed || suspected, err
}
