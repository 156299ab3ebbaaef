package store

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

func (s *Store) openSummaries() (err error) {
	stolen := func(origin string, key trust.KeyID) bool { return s.Board.State().IsStolen(origin, key) }
	s.summaries, err = summarysync.Open(summarysync.Config{Disk: s.Disk, Logs: s.ledger, Picture: s.picture, Policy: s.Policy, Later: s.standing.Later, Heard: s.standing.Heard, Stolen: stolen,
		Left:     func(origin string) bool { return s.Board.State().HasLeft(origin) },
		Withheld: func(log frontier.Log) bool { return s.Board.State().Sharing().Access(log, s.home) != sharing.Given },
	})
	return err
}

// lookAt brings a partition's picture up to date with its summaries.
func (s *Store) lookAt(p record.Partition) {
	for origin := range s.summaries.Origins {
		s.look(summarysync.Key{Origin: origin, Partition: p})
	}
}

// callKeepPieces gives a replica pieces that a home store has checked.
const callKeepPieces rpc.Method[piecesRequest, receipt] = "store/keep-pieces"

type piecesRequest struct {
	Map        placement.ID
	Governance uint64 // the importer's
	Pieces     []*summarysync.Piece
}

// namesOf returns a span of each piece's partition.
func namesOf(pieces []*summarysync.Piece) (spans []frontier.Span) {
	for _, p := range pieces {
		spans = append(spans, frontier.Span{Log: frontier.Log{Partition: p.Scope.Key.Partition}})
	}
	return spans
}

// putPieces stores pieces on a majority of replicas, this one last.
func (s *Store) putPieces(checked []verify.Piece) error {
	if len(checked) == 0 {
		return nil
	}
	var pieces []*summarysync.Piece
	for _, p := range checked {
		pieces = append(pieces, p.Piece)
	}
	keep := func() error {
		for _, p := range checked {
			if rows, err := p.Rows(); err == nil && len(p.Run) > 0 {
				defer s.picture.Partition(p.Scope.Key.Partition).Expect(p.Scope.Key.Origin, rows, p.Run)()
			}
		}
		return s.keepPieces(pieces)
	}
	l := s.layout()
	_, err := s.quorum(l, namesOf(pieces), keep, func(ctx context.Context, to *peer, share []int) (receipt, error) {
		req := piecesRequest{Map: l.ID(), Governance: s.Board.Governance(), Pieces: quorum.Share(pieces, share)}
		if to.StoresNothing() {
			return receipt{}, peers.ErrNoMajority
		}
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		return peers.Ask(ctx, to.Peer, (*peers.Peer).StoresNothing, callKeepPieces, nil, req)
	})
	return err
}

func (s *Store) serveKeepPieces(ctx context.Context, req piecesRequest) (receipt, error) {
	if err := s.heedImporter(ctx, req.Governance); err != nil {
		return receipt{}, err
	}
	for _, p := range req.Pieces {
		s.standing.HearPoint(p.Scope.Key.Origin, p.At, true)
	}
	return s.accept(req.Map, namesOf(req.Pieces), func() error { return s.keepPieces(req.Pieces) })
}

func (s *Store) keepPieces(pieces []*summarysync.Piece) error {
	for _, p := range pieces {
		s.activity.importing(frontier.Count(p.Scope.New))
	}
	err := s.summaries.Keep(pieces)
	for _, p := range pieces {
		s.look(p.Scope.Key)
		s.judging.Expect(p.Scope.Key.Partition, false)
		s.judging.Due(p.Scope.Key.Partition)
	}
	return err
}

// callPieces asks a replica for what a store with some tip lacks of its chain.
const callPieces rpc.Method[summarysync.Tip, []*summarysync.Piece] = "store/pieces"

func (s *Store) servePiecesAfter(_ context.Context, tip summarysync.Tip) ([]*summarysync.Piece, error) {
	return s.summaries.After(tip)
}

// hearSummaries copies the chains that a peer has and that are better than this store's. Those of partitions
// that are about to become ready are copied first, as their records are. The others may be on their way, so they wait, and go aside.
func (r *repairer) hearSummaries(ctx context.Context, aside func(func()), tips []summarysync.Tip) {
	const onItsWay = time.Second
	s, l := r.store, r.store.layout()
	var first, wanted []summarysync.Tip
	lacked := map[summarysync.Key]time.Time{}
	for _, theirs := range tips {
		if !l.Holds(s.name, theirs.Key.Partition) {
			continue
		}
		s.standing.HearPoint(theirs.Key.Origin, theirs.At, false)
		own, better := s.summaries.Hear(theirs, s.importPoint(theirs.Key).Imported)
		if better && !s.standing.Ready(l, theirs.Key.Partition) {
			first = append(first, own)
		} else if better {
			since, known := r.lacked[own.Key]
			if !known {
				since = time.Now()
			}
			if lacked[own.Key] = since; time.Since(since) > onItsWay {
				wanted = append(wanted, own)
			}
		}
	}
	r.peer.copyPieces(ctx, first)
	if r.lacked = lacked; len(wanted) == 0 || s.copyingPieces.Swap(true) {
		return
	}
	r.lacked = nil
	aside(func() {
		defer s.copyingPieces.Store(false)
		r.peer.copyPieces(ctx, wanted)
	})
}

// copyPieces takes from the peer what comes after some tips.
func (p *peer) copyPieces(ctx context.Context, tips []summarysync.Tip) {
	const atOnce = 4
	var g errgroup.Group
	g.SetLimit(atOnce)
	for _, own := range tips {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			pieces, err := peers.Ask(ctx, p.Peer, (*peers.Peer).Dead, callPieces, nil, own)
			if err != nil {
				return err
			}
			return p.store.keepPieces(pieces)
		})
	}
	if err := g.Wait(); err != nil {
		p.store.Log.Debug("copy a summary", "peer", p.Name, "error", err)
	}
}

// runSummaries keeps the picture up with the chains, so that reads have little to do.
func (s *Store) runSummaries() {
	for host.Pause(s.ctx, 500*time.Millisecond, nil) {
		l := s.layout()
		s.summaries.Forget(func(p record.Partition) bool { return !l.Holds(s.name, p) && len(s.ledger.Frontier(p)) == 0 })
		for _, tip := range s.summaries.Tips() {
			if p := tip.Key.Partition; !s.look(tip.Key).Summary {
				s.judging.Due(p)
			}
		}
	}
}
