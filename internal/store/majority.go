package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A MajorityQuery is asked of a majority of each partition's replicas, which each catch up and answer for themselves.
// An answer counts as a receipt does: only under the caller's map, and only while its disk lives.
type MajorityQuery[Req, Resp any] Query[Req, Resp]

type majorityRequest[Req any] struct {
	Map     placement.ID
	Request Req
}

type majorityReply[Resp any] struct {
	Receipt  receipt
	Response Resp
}

func (q MajorityQuery[Req, Resp]) query(s *Store) Query[majorityRequest[Req], majorityReply[Resp]] {
	run := func(ctx context.Context, shards []Shard, req majorityRequest[Req]) (reply majorityReply[Resp], err error) {
		parts := make([]record.Partition, len(shards))
		for i, shard := range shards {
			parts[i] = shard.Partition
		}
		var failed error // and not for want of a disk, as accept would take it
		reply.Receipt, err = s.accept(req.Map, quorum.EmptySpans(parts), func() error {
			reply.Response, failed = q.Run(ctx, shards, req.Request)
			return nil
		})
		return reply, cmp.Or(failed, err)
	}
	return Query[majorityRequest[Req], majorityReply[Resp]]{Name: q.Name, Run: run}
}

// Register lets other stores ask this one.
func (q MajorityQuery[Req, Resp]) Register(s *Store, home *http.ServeMux) {
	q.query(s).Register(s, home)
}

// Ask returns the responses that it has had. With an error, short are the partitions that had no majority.
func (q MajorityQuery[Req, Resp]) Ask(ctx context.Context, s *Store, parts []record.Partition, req Req) (responses []Resp, short []record.Partition, err error) {
	const patience = 2 * time.Second
	for start, wait := time.Now(), 5*time.Millisecond; ; wait *= 2 {
		if responses, short, err = q.askOnce(ctx, s, parts, req); err == nil || time.Since(start)+wait > patience || !host.Sleep(ctx, wait) {
			return responses, short, err
		}
	}
}

func (q MajorityQuery[Req, Resp]) askOnce(ctx context.Context, s *Store, parts []record.Partition, req Req) ([]Resp, []record.Partition, error) {
	var mu sync.Mutex
	var responses []Resp
	l, each := s.layout(), q.query(s)
	short, why := s.quorum(l, quorum.EmptySpans(parts), nil, func(_ context.Context, to *peer, share []int) (receipt, error) {
		asked := queryRequest[majorityRequest[Req]]{Partitions: quorum.Share(parts, share), Insist: true, Request: majorityRequest[Req]{l.ID(), req}}
		if whole, ok := any(req).(divisible[Req]); ok {
			asked.Request.Request = whole.Share(asked.Partitions)
		}
		reply, err := quorum.Promptly(ctx, func(ctx context.Context) (queryReply[majorityReply[Resp]], error) {
			return peers.Ask(ctx, to.Peer, (*peers.Peer).Stalled, each.method(), each.server(s), asked)
		})
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			responses = append(responses, reply.Response.Response)
		}
		return reply.Response.Receipt.Void(quorum.EmptySpans(reply.Unready)), err
	})
	mu.Lock()
	defer mu.Unlock()
	if len(short) == 0 {
		why = nil
	} else if !errors.Is(why, rpc.ErrUnavailable) {
		why = fmt.Errorf("%w: %w", rpc.ErrUnavailable, why)
	}
	return slices.Clone(responses), short, why
}
