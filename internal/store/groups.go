package store

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.org/entente/internal/federation/freshness"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// Groups are judged from the store's own partitions as they stand. The list that shows them passes one barrier for them all, and at its
// end sees that they are saved. With a barrier for each step, a replica that was behind on any backlog would leave the step to another.

// Groups keeps the rows of things that are judged with ids of other partitions.
type Groups interface {
	// Hold has some shards' pictures hold rows that reflect a cut, which a reader passed to WithCut. If those rest on other
	// partitions, it first calls open, and reads with the context that this gives.
	Hold(ctx context.Context, shards []Shard, cut []byte, open func() (context.Context, error)) error
	// Due reports whether the background has some of them to judge.
	Due() bool
}

// Arrived returns how many records a store has taken in since it started.
func Arrived(s *Store) int64 { return s.activity.appended.Load() + s.activity.imported.Load() }

type cutKey struct{}

// WithCut returns a context whose queries run only once their replicas' Groups have caught up with a cut. For nil they do not.
func WithCut(ctx context.Context, cut []byte) context.Context {
	return context.WithValue(ctx, cutKey{}, cut)
}

func cutOf(ctx context.Context) []byte {
	cut, _ := ctx.Value(cutKey{}).([]byte)
	return cut
}

// runGrouped is q.Run, once the shards' groups have caught up with the request's cut, if it has one.
// It also returns the reach of the store's other partitions, if the answer may rest on any.
func (q Query[Req, Resp]) runGrouped(ctx context.Context, s *Store, l layout, req queryRequest[Req], shards []Shard) (resp Resp, _ *freshness.Reach, err error) {
	if ctx = WithCut(ctx, nil); req.Cut == nil {
		resp, err = q.Run(ctx, shards, req.Request)
		return resp, nil, err
	}
	var asked, near [record.Partitions]bool
	for _, shard := range shards {
		defer shard.Picture.LetGo()
		asked[shard.Partition], near[shard.Partition] = true, true
	}
	others := func(l layout) []record.Partition {
		return record.PartitionsWhere(func(p record.Partition) bool { return !asked[p] && (near[p] || s.standing.Ready(l, p)) })
	}
	var opened bool
	var losses [record.Partitions]int
	var beside []record.Partition
	var reach freshness.Reach
	var tallies freshness.Tallies
	open := sync.OnceValues(func() (_ context.Context, err error) {
		opened, losses, beside = true, s.standing.LossCounts(), slices.DeleteFunc(others(l), func(p record.Partition) bool { return s.leavesToOthers(l, p) })
		for _, p := range beside {
			near[p] = true
		}
		if s.Losses.Suspects(beside) {
			unconfirm(shards)
		}
		if !req.Stale && len(beside) > 0 {
			if unconfirmed, err := s.barrier.BeginRead(ctx, l, beside, req.Insist); err != nil {
				return nil, err
			} else if unconfirmed {
				unconfirm(shards)
			}
		}
		reach, tallies, err = s.reachBefore(beside, req.Least, req.Pictured)
		return context.WithValue(ctx, nearKey{}, &near), err
	})
	if err = s.Groups.Hold(ctx, shards, req.Cut, open); err == nil {
		for i := range shards { // a count that began meanwhile may have had older groups
			shards[i].counted = shards[i].census.begun.Load()
		}
		resp, err = q.Run(ctx, shards, req.Request)
	}
	if err != nil || !opened {
		return resp, nil, err
	}
	if shown := others(s.layout()); !req.Stale && len(shown) > 0 {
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

// IsNear reports whether a context that was opened for Groups has passed the barrier of one of its store's partitions.
func IsNear(ctx context.Context, p record.Partition) bool {
	near, opened := ctx.Value(nearKey{}).(*[record.Partitions]bool)
	return opened && near[p]
}

// ForGroups is Continue, but for the partitions that are near. This store answers for those if it can, with no barrier.
// If any response is unconfirmed, so is every row that comes to rest on it.
func (q Query[Req, Resp]) ForGroups(ctx context.Context, s *Store, began Freshness, parts []record.Partition, req Req) (responses []Resp, unconfirmed bool, _ error) {
	if here := slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return !IsNear(ctx, p) }); len(here) > 0 {
		reply, err := q.answerer(s)(ctx, queryRequest[Req]{Partitions: here, Stale: true, Policy: began.PolicyVersion, Request: req})
		if err == nil && len(reply.Unready) == 0 && (cutOf(ctx) == nil || reply.Policy == began.PolicyVersion) {
			unconfirmed = reply.Unconfirmed
			responses, parts = append(responses, reply.Response), slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return IsNear(ctx, p) })
		}
	}
	if len(parts) == 0 {
		return responses, unconfirmed, nil
	}
	far, fresh, err := q.Continue(ctx, s, began, parts, req)
	if err == nil && cutOf(ctx) != nil && fresh.PolicyVersion != began.PolicyVersion {
		err = fmt.Errorf("%w: another store has judged its groups under another policy", rpc.ErrUnavailable)
	}
	return append(responses, far...), unconfirmed || fresh.Unconfirmed, err
}
