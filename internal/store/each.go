package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// AskEach is Ask for a write, whose partitions succeed or fail apart. With an error it still
// returns the responses of those that were answered. An open loss does not stop it: see Lost.
func (q Query[Req, Resp]) AskEach(ctx context.Context, s *Store, parts []record.Partition, req Req) ([]Resp, error) {
	replies, _, err := q.gather(ctx, s, s.QuickHolder, queryRequest[Req]{Partitions: parts, Request: req})
	responses := make([]Resp, len(replies))
	for i := range replies {
		responses[i] = replies[i].Response
	}
	return responses, err
}

// AskMajority is AskEach of a majority of each partition's replicas, which each catch up and answer for themselves.
func (q Query[Req, Resp]) AskMajority(ctx context.Context, s *Store, parts []record.Partition, req Req) (responses []Resp, err error) {
	const patience = 2 * time.Second
	for start, wait := time.Now(), 5*time.Millisecond; ; wait *= 2 {
		l := s.layout()
		if responses, err = q.askReplicas(ctx, s, l, parts, req); err == nil && s.layout().ID() != l.ID() {
			err = peers.NotReady(s.name)
		}
		if err == nil || time.Since(start)+wait > patience || !host.Sleep(ctx, wait) {
			return responses, err
		}
	}
}

func (q Query[Req, Resp]) askReplicas(ctx context.Context, s *Store, l layout, parts []record.Partition, req Req) ([]Resp, error) {
	var mu sync.Mutex
	var responses []Resp
	short, why := s.quorum(l, quorum.EmptySpans(parts), nil, func(_ context.Context, to *peer, share []int) (receipt, error) {
		reply, err := peers.Ask(ctx, to.Peer, (*peers.Peer).Stalled, q.method(), q.server(s), queryRequest[Req]{Partitions: quorum.Share(parts, share), Insist: true, Request: req})
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			responses = append(responses, reply.Response)
		}
		return receipt{Uncounted: reply.Unready}, err
	})
	mu.Lock()
	defer mu.Unlock()
	if len(short) == 0 {
		why = nil
	} else if !errors.Is(why, rpc.ErrUnavailable) {
		why = fmt.Errorf("%w: %w", rpc.ErrUnavailable, why)
	}
	return slices.Clone(responses), why
}

// QuickHolder returns the replica that a write had best ask: this store, unless it is none or is being passed over.
func (s *Store) QuickHolder(p record.Partition) string {
	if slices.Contains(s.layout().Now.Replicas(p), s.name) && !s.PassedOver() {
		return s.name
	}
	return s.router.Writer(p)
}

// Lost fails while a partition may lack something that was saved.
func (s *Store) Lost(p record.Partition) error { return s.Losses.UnlessWhole([]record.Partition{p}) }
