package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/store"
)

const (
	lookEvery = 500 * time.Millisecond
	// lookLasts is how long a look that found no change is believed.
	lookLasts = 2 * time.Second
)

// A lookout follows every change for all of a store's followers who wait, so that they need not each look. It has no
// goroutine: the first of them to find that a look is due makes it.
type lookout struct {
	// changed is raised once a cursor has been taken that is after the change. So whoever
	// took its channel before a read of their own is told of all that the read did not show.
	changed host.Signal

	mu      sync.Mutex
	looking bool
	began   time.Time      // the last look that has ended
	last    answer.Changes // what it found; with no cursor if it failed
	// idle has the digests of the requests that are known to find nothing, until changed is raised.
	idle map[xxh3.Uint128]bool
}

// mostIdle bounds those.
const mostIdle = 1 << 14

// noteIdle takes a request that found nothing in a read, and the channel that was taken before that.
func (l *lookout) noteIdle(request xxh3.Uint128, changed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.idle == nil || len(l.idle) >= mostIdle {
		l.idle = map[xxh3.Uint128]bool{}
	}
	if changed == l.changed.Wait() {
		l.idle[request] = true
	}
}

// enter returns the channel to wait on. If the request would have found nothing at the last look, it also returns the freshness of that.
func (l *lookout) enter(request xxh3.Uint128) (changed <-chan struct{}, _ answer.Freshness, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.changed.Wait(), l.last.Freshness, l.idle[request]
}

type feedRead func(context.Context, query.ChangesRequest) (answer.Changes, error)

// look makes one if it is due. It returns the freshness of the last, and when that began, or zero if it failed.
func (l *lookout) look(ctx context.Context, read feedRead) (answer.Freshness, time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if began, cursor := time.Now(), l.last.Cursor; !l.looking && began.Sub(l.began) >= lookEvery {
		l.looking = true
		l.mu.Unlock()
		found, quiet := goOn(store.ForReaders(ctx), read, cursor)
		l.mu.Lock()
		if l.looking, l.began, l.last = false, began, found; !quiet {
			l.idle = nil
			l.changed.Raise()
		}
	}
	if l.last.Cursor == "" {
		return answer.Freshness{}, time.Time{}
	}
	return l.last.Freshness, l.began
}

// goOn returns a page with no facts and a cursor for now, or none if it cannot. It reports whether nothing has changed since an earlier cursor.
func goOn(ctx context.Context, read feedRead, cursor string) (found answer.Changes, quiet bool) {
	err := host.Contain(func() (err error) {
		if cursor != "" {
			found, err = read(ctx, query.ChangesRequest{Cursor: cursor, Limit: 1})
			if quiet = err == nil && len(found.Facts) == 0 && !found.More; quiet {
				return nil
			}
		}
		found, err = read(ctx, query.ChangesRequest{FromNow: true})
		return err
	})
	if err != nil {
		return answer.Changes{}, false
	}
	return found, quiet
}
