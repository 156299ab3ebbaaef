package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"entente/internal/intake"
)

const (
	// sourceRate is the observations a second that one store takes from one source.
	sourceRate = 2_000_000
	// requestCost is the least that a request counts as, in observations.
	requestCost = 16

	// A batch waits its turn for this long. That is less than a client waits before
	// it tries a second store, so a full network is not sent everything twice.
	queueWait       = 400 * time.Millisecond
	queueWaitPerRow = 100 * time.Microsecond

	smallBody  = 64 << 10  // costs little more than its connection does, so is not counted
	bodyBudget = 256 << 20 // for all larger ones together
	bodyStall  = time.Minute
)

// A gate admits batches in order of arrival, only as many at once as the store can
// work on. Past that it turns them away before they cost anything, so that a
// crowd of devices gets the store's full rate between them.
type gate struct {
	rows *semaphore.Weighted

	mu      sync.Mutex
	sources map[string]*rate.Limiter // those that have sent lately
	since   time.Time
}

func newGate() *gate {
	const perCore, most = 32_000, 1_000_000
	return &gate{rows: semaphore.NewWeighted(int64(min(max(perCore*runtime.GOMAXPROCS(0), 2*intake.MaxRows), most)))}
}

// enter waits for room for a source's batch. Unless it fails, call leave with the same count.
func (g *gate) enter(ctx context.Context, source string, rows int) error {
	cost := max(rows, requestCost)
	if !g.allow(source, cost) {
		return problem(http.StatusTooManyRequests, "this source is over its rate of %d observations a second", sourceRate)
	}
	if g.rows.TryAcquire(int64(cost)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, queueWait+time.Duration(rows)*queueWaitPerRow)
	defer cancel()
	if g.rows.Acquire(ctx, int64(cost)) != nil {
		return errFull
	}
	return nil
}

var errFull = problem(http.StatusTooManyRequests, "this store is full; nothing in the request was saved, so send it again later")

func (g *gate) leave(rows int) { g.rows.Release(int64(max(rows, requestCost))) }

func (g *gate) allow(source string, cost int) bool {
	now := time.Now()
	g.mu.Lock()
	// Forgetting everyone now and then forgives each one burst, and bounds the memory.
	if now.Sub(g.since) > time.Minute {
		g.sources, g.since = map[string]*rate.Limiter{}, now
	}
	limiter := g.sources[source]
	if limiter == nil {
		limiter = rate.NewLimiter(sourceRate, sourceRate)
		g.sources[source] = limiter
	}
	g.mu.Unlock()
	return limiter.AllowN(now, cost)
}

var errTooLarge = problem(http.StatusRequestEntityTooLarge, "request: is over the limit of %d MiB; send smaller batches", intake.MaxBody>>20)

// readBody returns a request's body, and how much of s.bodies to release after
// use, even on error. Room is taken as bytes arrive, not as they are promised, so
// a slow sender holds little.
func (s *Server) readBody(w http.ResponseWriter, r *http.Request) (body []byte, held int64, err error) {
	limit := r.ContentLength
	if limit > intake.MaxBody {
		return nil, 0, errTooLarge
	} else if limit < 0 {
		limit = intake.MaxBody
	}
	control := http.NewResponseController(w)
	for room := min(limit+1, smallBody); ; {
		if int64(len(body)) == room {
			if room = min(4*room, limit+1); !s.bodies.TryAcquire(room - held) {
				return nil, held, errFull
			}
			held = room
		}
		body = slices.Grow(body, int(room)-len(body))
		_ = control.SetReadDeadline(time.Now().Add(bodyStall)) // a simulated connection has none
		n, err := r.Body.Read(body[len(body):room])
		body = body[:len(body)+n]
		switch {
		case int64(len(body)) > limit:
			return nil, held, errTooLarge
		case err == io.EOF:
			_ = control.SetReadDeadline(time.Time{})
			return body, held, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, held, problem(http.StatusRequestTimeout, "request: no byte came for %v", bodyStall)
		case err != nil:
			return nil, held, problem(http.StatusBadRequest, "request: %v", err)
		}
	}
}
