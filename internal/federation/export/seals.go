package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
)

func (x *Server) serveSeal(ctx context.Context, req fetch.SealRequest) ([]*block.Seal, error) {
	if err := checkExportable(req.Spans); err != nil || len(req.Spans) == 0 || len(req.Spans) > fetch.MostSeals {
		return nil, errors.Join(err, fmt.Errorf("%w: 1 to %d spans", rpc.ErrRefused, fetch.MostSeals))
	}
	if req.Spans[0].Log.Origin != x.home {
		req.Hops = min(req.Hops, fetch.MostHops) - 1
		return x.Fetcher.Seals(ctx, req, rpc.Caller(ctx).Network), nil
	}
	seals := make([]*block.Seal, len(req.Spans))
	for i, span := range req.Spans {
		if err := cmp.Or(ctx.Err(), x.Replica.MayServe(rpc.Caller(ctx).Network)); err != nil {
			return nil, err
		}
		if !x.gives(ctx, span) {
			continue
		}
		done := x.Core(frontier.Bulk)
		seals[i], _ = x.Ledger.Seal(span) // a span that is not held here gets no seal
		done()
	}
	return seals, nil
}
