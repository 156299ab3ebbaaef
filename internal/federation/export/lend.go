package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A relay passes a third network's pieces on unchanged, under their origin's signature. It lends those that it
// has itself, so that they cross the origin's link once, and asks the next network for any other.

// relayPiece is makePiece for a third network's.
func (x *Server) relayPiece(ctx context.Context, asked *summarysync.Request) (summarysync.Signed, error) {
	const patience, poll, tries = 10 * time.Second, 100 * time.Millisecond, 3
	req, key, caller := *asked, asked.Scope.Key, rpc.Caller(ctx).Network
	if state := x.Board.State(); !x.Board.State().EverMember(key.Origin) || state.Withholds(key.Origin, caller) || len(req.Via) >= len(state.Others()) {
		return summarysync.Signed{}, fetch.ErrNoWay
	}
	for start := time.Now(); ; {
		lent, coming := x.Summaries.Lend(&req)
		if lent != nil && int64(len(lent.Body)) > req.Most {
			return summarysync.Signed{}, summarysync.ErrBulky
		} else if lent != nil {
			return *lent, nil
		} else if !coming || !x.AwaitsTiers(key.Origin) {
			break
		} else if time.Since(start) > patience || !host.Pause(ctx, poll, nil) {
			return summarysync.Signed{}, fetch.ErrNotYet
		}
	}
	req.Via = append(slices.Clip(req.Via), caller)
	signed, declined := summarysync.Signed{}, fetch.ErrNoWay
	for turn := 0; turn < tries && errors.Is(declined, fetch.ErrNoWay); turn++ {
		if next, ok := x.Fetcher.WayTo(key, req.Via, turn); ok && req.Scope.MayShow(x.Board.State().Sharing(), next.Network) {
			// After an error there is still no way.
			_ = x.Fetcher.Pieces(route.Lightly(ctx), x.Fetcher.Endpoint(next), []summarysync.Request{req}, nil, func(_ int, got summarysync.Signed, why error) error {
				signed, declined = got, why
				return nil
			})
		}
	}
	return signed, declined
}

func (x *Server) serveLendable(ctx context.Context, req fetch.LendableRequest) (reply fetch.Lendable, _ error) {
	state, caller := x.Board.State(), rpc.Caller(ctx).Network
	if len(req.Partitions) > record.Partitions {
		return reply, fmt.Errorf("%w: more partitions than there are", rpc.ErrRefused)
	}
	// A scope's asks come of every network's rulings.
	if err := x.Replica.MayServe(caller); err != nil || slices.ContainsFunc(state.Others(), func(n string) bool { return state.Withholds(n, caller) }) {
		return reply, err
	}
	for _, p := range req.Partitions {
		if scope, ok := x.Summaries.Lendable(summarysync.Key{Origin: req.Origin, Partition: p}); ok &&
			scope.MayShow(state.Sharing(), caller) && scope.Allowed(state.Sharing(), caller) == nil {
			reply.Scopes = append(reply.Scopes, scope)
		}
	}
	reply.Soon = x.AwaitsTiers(req.Origin)
	return reply, nil
}
