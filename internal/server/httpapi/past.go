package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	routes "example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/service/query"
)

// KnownAtParam asks for the past.
type KnownAtParam struct {
	KnownAt time.Time `query:"known_at" doc:"Answer from what this network held at this time, on its own timeline."`
}

// scans implements mayScan, since the past is rebuilt from whole histories.
func (p KnownAtParam) scans() bool { return !p.KnownAt.IsZero() }

// SubjectParams choose facts by what they are about.
type SubjectParams struct {
	Kind      string `query:"kind" doc:"Any of these kinds of thing, with commas between."`
	Attribute string `query:"attribute" doc:"Any of these attributes, with commas between."`
	Area      string `query:"area" doc:"Things that touch any of these areas, with commas between, or that have no place."`
}

func (p SubjectParams) filter() query.Filter {
	return query.Filter{Kind: p.Kind, Attribute: p.Attribute, Area: p.Area}
}

type mergeChangesQuery struct {
	ID      string    `query:"id" doc:"One of GET /v1/merges. Give this or from."`
	From    time.Time `query:"from" doc:"In place of a merge, take all that came after this time, on this network's timeline."`
	To      time.Time `query:"to" doc:"Beside from, take only what had come by this time. The default is the present."`
	Network string    `query:"network" doc:"Beside from, take only this network's reports and documents. The default is those of every network, this one included."`
	Change  string    `query:"change" doc:"Any of cleared, hazard-ended, hazard-began, value, status, new and unsure, with commas between."`
	SubjectParams
	PageParams
}

func (s *Server) merges(ctx context.Context, in *PageParams) (answer.Merges, error) {
	return s.reader.Merges(ctx, in.Cursor, in.Limit, in.Stale)
}

func (s *Server) mergeChanges(ctx context.Context, in *mergeChangesQuery) (answer.MergeChanges, error) {
	page, err := s.reader.MergeChanges(ctx, query.MergeChangesRequest{
		ID: in.ID, From: in.From, To: in.To, Network: in.Network, Filter: in.filter(), Change: in.Change, Cursor: in.Cursor, Limit: in.Limit, Stale: in.Stale,
	})
	if comparing, is := errors.AsType[query.Comparing](err); is {
		p := problem(http.StatusServiceUnavailable, "%v", err)
		p.Progress = &comparing.Done
		return page, p
	}
	return page, err
}

// addProgress gives each partner that is in reach the whole network's figures. It asks the other stores only in a merge.
func (s *Server) addProgress(ctx context.Context, links *answer.Links) {
	for network, p := range links.Partners {
		switch behind := p.Merging || p.Backlog > 0 || s.reader.Past.Flowing(network); {
		case p.Link != routes.Up && !p.Relayed:
		case !behind:
			p.ToCome, p.ETA = new(int64(0)), new(0.0)
		default:
			if progress, known := s.reader.Past.Progress(ctx)[network]; known {
				p.ToCome, p.ETA = &progress.ToCome, progress.Left(p.Merging)
			}
		}
		links.Partners[network] = p
	}
}

// caseKnownAt judges a thing from those of its receipts' records that were held at the time that a request asks for.
func (s *Server) caseKnownAt(ctx context.Context, in *caseQuery, most int) (*evidence.Case, error) {
	then, err := s.reader.Hindsight(ctx, query.ReceiptsRequest{Thing: in.Thing, Most: most, Stale: in.Stale}, in.KnownAt)
	if err != nil {
		return nil, err
	}
	state, at := s.Board.State(), evidence.Moment{At: then.At, Documents: then.State}
	var receipts []block.Receipt
	if receipts, at.Lacked, err = evidence.Before(state, then.Receipts, then.Held); err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
	} else if len(receipts) == 0 {
		return nil, missing(fmt.Errorf("%w on %.100q by then", query.ErrNotFound, in.Thing), then.Freshness)
	}
	c, err := judgeCase(state, at, in, receipts, then.Freshness)
	if err == nil {
		c.Doubt(then.Doubts(in.Thing, c.Verdicts, !in.HomeOnly))
	}
	return c, err
}
