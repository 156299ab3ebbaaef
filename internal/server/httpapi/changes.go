package httpapi

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/store"
)

type changesQuery struct {
	FromNow bool      `query:"from_now" doc:"Send no facts, only a cursor from which later changes follow. Beside a cursor it is ignored."`
	Since   time.Time `query:"since" doc:"As from_now, for an earlier time on this network's timeline. Some changes of up to ten minutes before it may follow too."`
	On      string    `query:"on" doc:"Any of hazard, cleared and overdue, with commas between: send only the facts whose hazard has begun or ended, each with what it said before, or that are overdue."`
	Wait    int       `query:"wait" minimum:"0" maximum:"50" doc:"Beside a cursor, wait up to this many seconds for news."`
	SubjectParams
	PageParams

	// These are of its last read.
	server  *Server
	changed <-chan struct{}
	unread  bool // the lookout answered for it
}

func (s *Server) changes(ctx context.Context, in *changesQuery) (answer.Changes, error) {
	changed, fresh, idle := s.pools.lookout.enter(in.digest())
	if in.server, in.changed, in.unread = s, changed, in.server == nil && idle && in.Wait > 0; in.unread {
		return answer.Changes{Facts: []answer.Summary{}, Cursor: in.Cursor, Freshness: fresh}, nil // await looks again
	}
	return s.reader.Changes(ctx, query.ChangesRequest{Cursor: in.Cursor, FromNow: in.FromNow, Since: in.Since, Limit: in.Limit, Stale: in.Stale, Filter: in.filter(), On: in.On})
}

// digest covers all that decides the answer.
func (in *changesQuery) digest() xxh3.Uint128 {
	return xxh3.HashString128(fmt.Sprintf("%q %q %d %t %s", in.On, in.SubjectParams, in.Limit, in.Stale, in.Cursor))
}

// A patientRequest may be served again, until it has an answer that is worth sending. It holds no turn in between.
type patientRequest[Out any] interface {
	// await returns true once the request is to be served again. With false the last answer is sent, which it may have brought up to date.
	await(ctx context.Context, began time.Time, last *Out) bool
}

func (in *changesQuery) await(ctx context.Context, began time.Time, last *answer.Changes) bool {
	end := began.Add(time.Duration(in.Wait) * time.Second)
	if len(last.Facts) > 0 || in.Cursor == "" || time.Until(end) <= 0 && !in.unread {
		return false
	}
	if in.Cursor = last.Cursor; last.More {
		return true
	}
	// However much changes, a follower reads only so often.
	for read, wake := time.Now(), (<-chan struct{})(nil); host.Pause(ctx, min(lookEvery, time.Until(end)), wake); wake = in.changed {
		fresh, looked := in.server.pools.lookout.look(ctx, in.server.reader.Changes)
		select {
		case <-in.changed:
			return true
		default:
		}
		switch {
		case time.Since(looked) >= lookLasts, in.Area != "" && time.Since(read) >= lookLasts: // an area can be redrawn while no fact changes
			return true
		case time.Until(end) > 0:
		case looked.Before(began) || last.Stale || fresh.Unconfirmed != last.Unconfirmed || fresh.PolicyVersion != last.PolicyVersion || store.CheckReader(ctx) != nil:
			return true
		default:
			if last.Freshness = fresh; in.Area == "" {
				in.server.pools.lookout.noteIdle(in.digest(), in.changed)
			}
			return false
		}
	}
	return false
}
