package route

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheRestOfTheLinksAreAwaitedOnlyJustAfterTheFirst(t *testing.T) {
	const ms, never, asked, patience = time.Millisecond, time.Hour, time.Second, 500 * time.Millisecond
	for _, c := range []struct {
		name  string
		upAt  []time.Duration
		waits time.Duration
	}{
		{"none is up", []time.Duration{never, never}, 0},
		{"all are up", []time.Duration{990 * ms, 999 * ms}, 0},
		{"they return together", []time.Duration{990 * ms, 1030 * ms, 1100 * ms}, 100 * ms},
		{"one stays down", []time.Duration{900 * ms, 1300 * ms, never}, 400 * ms},
		{"one has long been up", []time.Duration{0, 990 * ms, never}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			table := New(nil, nil)
			tell := func(gateway int, links Links) {
				table.mu.Lock()
				defer table.mu.Unlock()
				table.alive[fmt.Sprint(gateway)] = contact{links: links, since: time.Now()}
				table.changed.Raise()
			}
			for i, at := range c.upAt {
				tell(i, nil)
				defer time.AfterFunc(at, func() { tell(i, Links{"tessaly": Up}) }).Stop()
			}
			time.Sleep(asked)
			start := time.Now()
			if table.AwaitRest(t.Context(), "tessaly", patience); time.Since(start) != c.waits {
				t.Errorf("%s: waited %v, want %v", c.name, time.Since(start), c.waits)
			}
		})
	}
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAStoresOwnStopCutsNoLink(t *testing.T) {
	for _, c := range []struct {
		unanswered int // calls in a row
		stopped    time.Duration
		want       string
	}{{1, 3 * time.Second, Up}, {1, 0, Down}, {2, 3 * time.Second, Down}, {1, 15 * time.Second, Down}} {
		synctest.Test(t, func(t *testing.T) {
			gateway, calls := http.NewServeMux(), 0
			Watch.Handle(gateway, func(context.Context, Links) (Links, error) { return Links{"tessaly": Up}, nil })
			table := New(transportFunc(func(r *http.Request) (*http.Response, error) {
				if calls++; calls > 1 {
					<-r.Context().Done()
					return nil, r.Context().Err()
				}
				answer := httptest.NewRecorder()
				gateway.ServeHTTP(answer, r)
				return answer.Result(), nil
			}), slog.New(slog.DiscardHandler))
			table.stopped = func(time.Time) time.Duration { return c.stopped }
			table.SetGateways(map[string]string{"gateway": "gateway:1"})
			go table.Run(t.Context())
			if time.Sleep(time.Duration(c.unanswered)*Patience + Hold); table.Link("tessaly") != c.want {
				t.Errorf("after %+v, the link is %s", c, table.Link("tessaly"))
			}
		})
	}
}
