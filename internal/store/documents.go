package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
)

// learnFrom takes a peer's documents, unless its digest of governance shows that
// there is nothing new. A store that was away then obeys a revocation or a treaty
// before it answers, and not only once gossip has reached it.
func (s *Store) learnFrom(ctx context.Context, p *peer, governance uint64) error {
	if p.Self() {
		return nil
	}
	known := func() bool { return governance == s.Board.Governance() || governance == p.taught.Load() }
	if known() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	select {
	case p.teaching <- struct{}{}:
		defer func() { <-p.teaching }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if known() {
		return nil
	}
	if err := cmp.Or(s.Board.TakeFrom(ctx, p.Endpoint()), ctx.Err()); err != nil {
		return fmt.Errorf("take documents from %s: %w", p.Name, err)
	}
	p.taught.Store(governance)
	return nil
}

// A partner's records and import points are taken only after the documents that it held with them. Each
// store that passes them on keeps to that, so a revocation is never behind the report that it takes the weight from.

// heedPartner takes the documents of a partner's store. Its arguments are those of Board.Heed.
func (s *Store) heedPartner(ctx context.Context, from rpc.Endpoint, governance uint64) error {
	if err := s.Board.Heed(ctx, from, governance); err != nil {
		return fmt.Errorf("take its documents: %w", err)
	}
	s.saveDocuments(ctx)
	return nil
}

// heedImporter takes the documents of the home store that is calling.
func (s *Store) heedImporter(ctx context.Context, governance uint64) error {
	if err := s.learnFrom(ctx, s.peer(rpc.Caller(ctx).Node), governance); err != nil {
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
	}
	s.saveDocuments(ctx)
	return nil
}

// saveDocuments puts them on disk ahead of what is stored next. A disk that refuses or hangs is dealt with there.
func (s *Store) saveDocuments(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_ = s.Board.Save(ctx)
}

// GatherDocuments returns once this store has every document that was published
// before the call. Each is on a quorum of the stores of a map in use. One that may
// have lost its disk is no witness, unless every store that holds a partition answers.
func (s *Store) GatherDocuments(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		l := s.layout()
		if l.ID() == "" {
			return peers.NotReady(s.name)
		}
		for _, m := range l.Maps() {
			if !s.meetMost(ctx, m) {
				return fmt.Errorf("%w: a majority of the stores of map %d cannot be reached, or is still catching up", rpc.ErrUnavailable, m.Version)
			}
		}
		if s.layout().Same(l) {
			return nil
		}
	}
}

func (s *Store) meetMost(ctx context.Context, m *placement.Map) bool {
	type outcome struct {
		store      string
		met, sound bool
	}
	stores := m.Stores
	outcomes := make(chan outcome, len(stores))
	for _, node := range stores {
		go func() {
			p := s.peer(node.Name)
			reply, err := peers.Ask(ctx, p.Peer, (*peers.Peer).Dead, callCompare, s.serveCompare, compareRequest{From: s.Process.Address()})
			if err == nil && !p.Self() {
				// The digest of governance leaves out statements, so it is no shortcut here.
				err = cmp.Or(s.Board.TakeFrom(ctx, p.Endpoint()), ctx.Err())
			}
			outcomes <- outcome{node.Name, err == nil, err == nil && !reply.Doubted}
		}()
	}
	sound := m.Poll()
	for range stores {
		if o := <-outcomes; o.sound && sound.Count(o.store) {
			return true
		} else if o.met && !o.sound {
			sound.Doubt(o.store)
		}
	}
	return sound.Complete()
}

// Emptied reports whether this store has lost its disk, and has yet to refill.
func (s *Store) Emptied() bool { return !s.standing.Refilled() }

// doubted reports whether this store may lack a document that it acknowledged. Where it has
// refilled from only some of the stores, that lasts until runAbsolution has asked a majority of all.
func (s *Store) doubted() bool { return !s.Informed() || s.Emptied() }
