package httpapi

import (
	"context"
	"net/http"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/service/past"
)

type arrivalsQuery struct {
	From  time.Time `query:"from" doc:"On this network's timeline. The default is an hour before to."`
	To    time.Time `query:"to" doc:"At most an hour after from. The default is that, or else the present."`
	Thing string    `query:"thing" doc:"Only the entries for this thing's partition, with their ranges."`
	StaleParam
}

func (s *Server) arrivals(ctx context.Context, in *arrivalsQuery) (answer.Arrivals, error) {
	req := past.ArrivalsRequest{From: in.From, To: in.To, Thing: in.Thing, Stale: in.Stale}
	if in.Thing != "" {
		if err := intake.CheckThing(in.Thing); err != nil {
			return answer.Arrivals{}, err
		}
	}
	if req.To.IsZero() && req.From.IsZero() {
		now, err := s.Keeper.Now(ctx)
		if err != nil {
			return answer.Arrivals{}, err
		}
		req.To = now.Era.Label(time.Duration(now.Latest)*time.Millisecond + time.Second)
	}
	if req.To.IsZero() {
		req.To = req.From.Add(time.Hour)
	} else if req.From.IsZero() {
		req.From = req.To.Add(-time.Hour)
	}
	if length := req.To.Sub(req.From); length <= 0 || length > time.Hour {
		return answer.Arrivals{}, problem(http.StatusBadRequest, "to: must be after from, by an hour at most")
	}
	if req.From.Year() < 1970 || req.To.Year() > 2200 {
		return answer.Arrivals{}, problem(http.StatusBadRequest, "from: must be in the years 1970 to 2200")
	}
	return s.reader.Past.Arrivals(ctx, req)
}
