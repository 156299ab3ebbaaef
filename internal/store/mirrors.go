package store

import (
	"context"
	"slices"

	"example.org/entente/internal/federation/freshness"
	"example.org/entente/internal/model/record"
)

// A mirror reads the store's own partitions as they stand, batch after batch. The list that shows it passes one barrier for them all,
// and at its end sees that they are saved. With a barrier for each batch, a replica that was behind on any backlog would leave the batch to another.

// Mirrors keeps the rows of things that are judged with ids of other partitions.
type Mirrors interface {
	// Hold has some shards' pictures hold their rows. It takes the cut that a reader passed to Mirroring, and returns one that covers those rows, or nil if they need no mirror.
	Hold(ctx context.Context, shards []Shard, cut []byte) ([]byte, error)
	// CatchUp has some shards show the mirror's rows, as of that cut.
	CatchUp(ctx context.Context, shards []Shard, cut []byte) error
}

type cutKey struct{}

// Mirroring returns a context whose queries run only once their replicas' Mirrors have caught up with a cut. For nil they do not.
func Mirroring(ctx context.Context, cut []byte) context.Context {
	return context.WithValue(ctx, cutKey{}, cut)
}

func cutOf(ctx context.Context) []byte {
	cut, _ := ctx.Value(cutKey{}).([]byte)
	return cut
}

// runMirrored is q.Run, once the shards' mirrors have caught up with the request's cut, if it has one.
// It also returns the reach of the store's other partitions, if the answer may rest on any.
func (q Query[Req, Resp]) runMirrored(ctx context.Context, s *Store, l layout, req queryRequest[Req], shards []Shard) (resp Resp, _ *freshness.Reach, err error) {
	if req.Cut != nil {
		for _, shard := range shards {
			defer shard.Picture.LetGo()
		}
		if req.Cut, err = s.Mirrors.Hold(Mirroring(ctx, nil), shards, req.Cut); err != nil {
			return resp, nil, err
		}
	}
	if req.Cut == nil {
		resp, err = q.Run(Mirroring(ctx, nil), shards, req.Request)
		return resp, nil, err
	}
	var asked, near [record.Partitions]bool
	for _, shard := range shards {
		asked[shard.Partition], near[shard.Partition] = true, true
	}
	others := func(l layout) []record.Partition {
		return record.PartitionsWhere(func(p record.Partition) bool { return !asked[p] && (near[p] || s.standing.Ready(l, p)) })
	}
	losses, beside := s.standing.LossCounts(), slices.DeleteFunc(others(l), func(p record.Partition) bool { return s.leavesToOthers(l, p) })
	for _, p := range beside {
		near[p] = true
	}
	if !req.Stale && len(beside) > 0 {
		if unconfirmed, err := s.barrier.BeginRead(ctx, l, beside, req.Insist); err != nil {
			return resp, nil, err
		} else if unconfirmed {
			unconfirm(shards)
		}
	}
	reach, tallies, err := s.reachBefore(beside, req.Least, req.Pictured)
	if err == nil {
		err = s.Mirrors.CatchUp(context.WithValue(ctx, nearKey{}, &near), shards, req.Cut)
	}
	if err == nil {
		resp, err = q.Run(Mirroring(ctx, nil), shards, req.Request)
	}
	if shown := others(s.layout()); err == nil && !req.Stale && len(shown) > 0 {
		err = s.barrier.EndRead(ctx, l, shown)
	}
	if err != nil || len(beside) == 0 {
		return resp, nil, err
	}
	err = s.reachAfter(&reach, tallies, losses, beside)
	for origin, pictured := range reach.Pictures {
		pictured.ToCome = 0 // whoever answers for those partitions counts that
		reach.Pictures[origin] = pictured
	}
	return resp, &reach, err
}

type nearKey struct{}

// ForMirror is Continue, but for the partitions that are near to a mirror's context. This store answers for those if it can, with no barrier.
func (q Query[Req, Resp]) ForMirror(ctx context.Context, s *Store, began Freshness, parts []record.Partition, req Req) ([]Resp, error) {
	var responses []Resp
	if near, mirroring := ctx.Value(nearKey{}).(*[record.Partitions]bool); mirroring {
		here := slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return !near[p] })
		reply, err := q.answerer(s)(ctx, queryRequest[Req]{Partitions: here, Stale: true, Policy: began.PolicyVersion, Request: req})
		if err == nil && len(reply.Unready) == 0 {
			responses, parts = append(responses, reply.Response), slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return near[p] })
		}
	}
	if len(parts) == 0 {
		return responses, nil
	}
	far, _, err := q.Continue(ctx, s, began, parts, req)
	return append(responses, far...), err
}
