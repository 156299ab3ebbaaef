package httpapi

import (
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
)

func (s *Server) routeQueue() {
	route(s, "GET /v1/queue", Readers, "List one reader's part of the queue, and count it", s.queue)
	route(s, "POST /v1/queue", Staff, "Take entries of the queue, or put them off",
		func(ctx context.Context, in *body[apitypes.Assign]) (apitypes.Assigned, error) {
			return s.reader.Assign(ctx, ctx.Value(claimsKey{}).(trust.Claims).Name, in.Body)
		})
	route(s, "POST /v1/rulings/bulk", Officers, "Preview, make or undo many rulings", s.ruleBulk)
}

type queueQuery struct {
	Mine   bool   `query:"mine" doc:"Only what the caller may rule on, needs this network's word, and no colleague has taken. A token with no level stands for its network."`
	Reason string `query:"reason" doc:"Any of these reasons, or rules of contested facts, with commas between."`
	Show   string `query:"show" doc:"taken, for those that the caller has; put-off; or all. The default is all that are not put off."`
	FilterParams
	PageParams
}

func (s *Server) queue(ctx context.Context, in *queueQuery) (answer.Queue, error) {
	caller := ctx.Value(claimsKey{}).(trust.Claims)
	return s.reader.Queue(ctx, query.QueueRequest{
		ListRequest: query.ListRequest{Filter: query.Filter(in.FilterParams), Cursor: in.Cursor, Limit: in.Limit, Stale: in.Stale},
		Mine:        in.Mine, Reason: in.Reason, Show: in.Show, Reader: caller.Name, Level: caller.Level,
	})
}
