package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
)

// A document is published on a quorum of all the stores, which need not be among the replicas that a read or
// a write meets. So a store acts only within the board's lease of having taken the documents of such a quorum,
// and whoever publishes one waits out that lease for each store that it could not tell.

// A lesson is a comparison with a peer, all of whose documents this store then took.
type lesson struct {
	began   time.Time
	doubted bool // the peer may have lacked one that it acknowledged
}

// takeLesson is learnFrom for a comparison that began at a known time.
func (s *Store) takeLesson(ctx context.Context, p *peer, began time.Time, reply *compareReply) error {
	if err := s.learnFrom(ctx, p, reply.Governance); err != nil {
		return err
	}
	g := &s.governing
	g.mu.Lock()
	defer g.mu.Unlock()
	if began.After(g.lessons[p.Name].began) {
		g.lessons[p.Name] = lesson{began, reply.Doubted}
	}
	return nil
}

// currentSince reports whether this store has every governing document that was on a quorum at a time.
func (s *Store) currentSince(t time.Time) bool {
	g := &s.governing
	if known := g.current.Load(); known != nil && !known.Before(t) {
		return true
	}
	at, own := time.Now(), s.doubted()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lessons[s.name] = lesson{at, own}
	for _, m := range s.layout().Maps() {
		if since := g.quorumSince(m); since.Before(at) {
			at = since
		}
	}
	if known := g.current.Load(); known == nil || known.Before(at) {
		g.current.Store(&at)
	}
	return !at.Before(t)
}

// quorumSince returns the latest time since which a sound quorum of a map's stores has given a lesson, or else all of them.
func (g *governing) quorumSince(m *placement.Map) (since time.Time) {
	latestFirst := func(a, b placement.Node) int { return g.lessons[b.Name].began.Compare(g.lessons[a.Name].began) }
	sound := m.Poll()
	for _, node := range slices.SortedFunc(slices.Values(m.Stores), latestFirst) {
		l := g.lessons[node.Name]
		if since = l.began; !l.doubted && sound.Count(node.Name) {
			break
		}
	}
	return since
}

// Current returns once this store has every revocation, and whatever else governs, that was published before the call.
func (s *Store) Current(ctx context.Context) error {
	now, lease := time.Now(), s.Board.Lease()
	if s.currentSince(now.Add(-lease / 2)) {
		return nil
	}
	// The first round may have begun too long before the call. While the lease lasts, it is renewed aside.
	for range 2 {
		round := s.governing.heeding.DoChan("", func() (any, error) { return s.heed(time.Now().Add(-lease / 4)), nil })
		if s.currentSince(now.Add(-lease)) {
			return nil
		}
		select {
		case r := <-round:
			if s.currentSince(now.Add(-lease)) {
				return nil
			} else if !r.Val.(bool) {
				return s.errNotCurrent()
			}
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", s.errNotCurrent(), ctx.Err())
		}
	}
	return s.errNotCurrent()
}

func (s *Store) errNotCurrent() error {
	return fmt.Errorf("%w: %s cannot reach a majority of its network's stores, so it may not know of a revocation", rpc.ErrUnavailable, s.name)
}

// heed asks the other stores for their documents, until it is current since a time. It reports whether it got there.
func (s *Store) heed(since time.Time) bool {
	asked, done := map[string]bool{s.name: true}, make(chan struct{})
	ended := make(chan struct{})
	defer close(ended)
	for _, m := range s.layout().Maps() {
		for _, node := range m.Stores {
			if asked[node.Name] {
				continue
			}
			asked[node.Name] = true
			go func() {
				ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
				defer cancel()
				p, began := s.peer(node.Name), time.Now()
				if reply, err := peers.Ask(ctx, p.Peer, (*peers.Peer).Stalled, callCompare, nil, compareRequest{From: s.address()}); err == nil {
					_ = s.takeLesson(ctx, p, began, &reply) // one that fails is still out of reach
				}
				select {
				case done <- struct{}{}:
				case <-ended:
				}
			}()
		}
	}
	for pending := len(asked) - 1; !s.currentSince(since); pending-- {
		if pending == 0 {
			return false
		}
		<-done
	}
	return true
}
