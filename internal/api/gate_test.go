package api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"entente/internal/intake"
)

func TestAFullGateQueuesBrieflyAndThenPushesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{rows: semaphore.NewWeighted(100)}
		if err := g.enter(t.Context(), "a", 100); err != nil {
			t.Fatal(err)
		}
		p, _ := errors.AsType[*Problem](g.enter(t.Context(), "b", 1))
		if p == nil || p.Status != http.StatusTooManyRequests || p.GetHeaders().Get("Retry-After") == "" {
			t.Errorf("a full gate said %+v", p)
		}
		time.AfterFunc(queueWait/2, func() { g.leave(100) })
		if err := g.enter(t.Context(), "b", 100); err != nil {
			t.Errorf("room came in time, and yet: %v", err)
		}
	})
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
