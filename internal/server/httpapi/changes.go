package httpapi

import (
	"context"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/query"
)

type changesQuery struct {
	FromNow bool      `query:"from_now" doc:"Send no facts, only a cursor from which later changes follow. Beside a cursor it is ignored."`
	Since   time.Time `query:"since" doc:"As from_now, for an earlier time on this network's timeline. Some changes of up to ten minutes before it may follow too."`
	On      string    `query:"on" doc:"Any of hazard, cleared and overdue, with commas between: send only the facts whose hazard has begun or ended, each with what it said before, or that are overdue."`
	Wait    int       `query:"wait" minimum:"0" maximum:"50" doc:"Beside a cursor, wait up to this many seconds for news."`
	SubjectParams
	PageParams
}

func (s *Server) changes(ctx context.Context, in *changesQuery) (answer.Changes, error) {
	return s.reader.Changes(ctx, query.ChangesRequest{Cursor: in.Cursor, FromNow: in.FromNow, Since: in.Since, Limit: in.Limit, Stale: in.Stale, Filter: in.filter(), On: in.On})
}

// A patientRequest may be served again, until it has an answer that is worth sending. It holds no turn in between.
type patientRequest[Out any] interface {
	// await returns once the request is to be served again, or at once with false.
	await(ctx context.Context, began time.Time, last Out) bool
}

func (in *changesQuery) await(ctx context.Context, began time.Time, last answer.Changes) bool {
	const lookEvery = 500 * time.Millisecond
	left := time.Duration(in.Wait)*time.Second - time.Since(began)
	if len(last.Facts) > 0 || in.Cursor == "" || left <= 0 {
		return false
	}
	in.Cursor = last.Cursor
	return last.More || host.Sleep(ctx, min(lookEvery, left))
}
