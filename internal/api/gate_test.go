package api

import (
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"entente/internal/intake"
)

// The pretend store saves at a fixed rate, first come first served. Like a real
// one, it has wasted its work on any batch that takes it over three seconds.
func TestACrowdGetsTheStoresFullRate(t *testing.T) {
	for _, perSecond := range []int{20_000, 1_000_000} {
		synctest.Test(t, func(t *testing.T) {
			const devices, rows, seconds = 4000, 200, 20
			g, end := newGate(), time.Now().Add(seconds*time.Second)
			var mu sync.Mutex
			var crowd sync.WaitGroup
			busyUntil, saved := time.Now(), 0
			for device := range devices {
				crowd.Go(func() {
					for time.Now().Before(end) {
						pass, err := g.enter(t.Context(), strconv.Itoa(device), rows)
						if err != nil {
							if p, _ := errors.AsType[*Problem](err); p.Status != http.StatusTooManyRequests || p.GetHeaders().Get("Retry-After") == "" {
								t.Errorf("a full gate said %+v", p)
							}
							time.Sleep(time.Second + rand.N(time.Second))
							continue
						}
						mu.Lock()
						took := max(time.Until(busyUntil), 0) + rows*time.Second/time.Duration(perSecond)
						if busyUntil = time.Now().Add(took); took < 3*time.Second && busyUntil.Before(end) {
							saved += rows
						}
						mu.Unlock()
						time.Sleep(took + 50*time.Millisecond) // the disk's delay
						g.leave(pass)
					}
				})
			}
			if crowd.Wait(); saved < perSecond*seconds*9/10 || g.inside != 0 || g.queue.Len() != 0 {
				t.Errorf("a store that can save %d a second saved %d, and %d are left inside", perSecond, saved/seconds, g.inside)
			}
		})
	}
}

func TestOneSourcesRateLeavesOthersAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate()
		if !g.allow("busy", sourceRate) || g.allow("busy", 1000) || !g.allow("quiet", 1000) {
			t.Error("the limit is not one second's worth for each source")
		}
		if time.Sleep(time.Millisecond); !g.allow("busy", 1000) {
			t.Error("the limit did not refill")
		}
	})
}

func TestBodiesAreReadInBoundedMemory(t *testing.T) {
	for _, c := range []struct {
		size, budget int
		want         error
	}{
		{0, 0, nil}, {smallBody - 1, 0, nil}, {smallBody, bodyBudget, nil}, {intake.MaxBody, bodyBudget, nil},
		{intake.MaxBody + 1, bodyBudget, errTooLarge}, {1 << 20, 1 << 19, errFull},
	} {
		s := &Server{bodies: semaphore.NewWeighted(int64(c.budget))}
		text := strings.Repeat("x", c.size)
		for _, body := range []io.Reader{strings.NewReader(text), io.MultiReader(strings.NewReader(text))} { // of known size, and not
			got, held, err := s.readBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", body))
			if s.bodies.Release(held); !errors.Is(err, c.want) || err == nil && string(got) != text {
				t.Errorf("%d bytes: read %d, with %v", c.size, len(got), err)
			}
		}
		if !s.bodies.TryAcquire(int64(c.budget)) {
			t.Errorf("%d bytes: some of the budget was never released", c.size)
		}
	}
}
