package httpapi

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/platform/admission"
)

// The pretend store saves at a fixed rate, first come first served. Like a real
// one, it has wasted its work on any batch that takes it over three seconds.
func TestACrowdGetsTheStoresFullRate(t *testing.T) {
	t.Parallel()
	for _, perSecond := range []int{20_000, 1_000_000} {
		synctest.Test(t, func(t *testing.T) {
			const devices, rows, seconds = 4000, 200, 20
			g, end := newGate(maxWindow), time.Now().Add(seconds*time.Second)
			var mu sync.Mutex
			var crowd sync.WaitGroup
			busyUntil, saved := time.Now(), 0
			for device := range devices {
				crowd.Go(func() {
					for time.Now().Before(end) {
						leave, err := g.enter(t.Context(), strconv.Itoa(device), 25*rows, func() time.Duration { return 0 })
						if err != nil {
							if p := new(Server).problemOf(err); p.Status != http.StatusTooManyRequests || p.GetHeaders().Get("Retry-After") == "" {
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
						leave()
					}
				})
			}
			if crowd.Wait(); saved < perSecond*seconds*9/10 {
				t.Errorf("a store that can save %d a second saved %d", perSecond, saved/seconds)
			}
		})
	}
}

func TestBodiesAreReadInBoundedMemory(t *testing.T) {
	for _, c := range []struct {
		size, budget int
		want         error
	}{
		{0, 0, nil}, {bodyChunk - 1, 0, nil}, {bodyChunk, bodyChunk, nil}, {intake.MaxBody, 2 * intake.MaxBody, nil},
		{intake.MaxBody + 1, 2 * intake.MaxBody, tooLarge(intake.MaxBody)}, {1 << 20, 1 << 20, admission.Full{RetryAfter: time.Second}},
	} {
		room, text := admission.New(int64(c.budget)), strings.Repeat("x", c.size)
		// The second would find no room if the first kept any.
		for _, body := range []io.Reader{strings.NewReader(text), io.MultiReader(strings.NewReader(text))} { // of known size, and not
			got, release, err := readBody(httptest.NewRequest(http.MethodPost, "/", body), intake.MaxBody, room, "van")
			if release(); fmt.Sprint(err) != fmt.Sprint(c.want) || err == nil && string(got) != text {
				t.Errorf("%d bytes: read %d, with %v", c.size, len(got), err)
			}
		}
	}
}

func TestSlowUploadsLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		room := admission.New(8 * size)
		read := func(source string, body io.Reader) error {
			r := httptest.NewRequest(http.MethodPost, "/", body)
			r.ContentLength = intake.MaxBody
			_, release, err := readBody(r, intake.MaxBody, room, source)
			release()
			return err
		}
		// Three sources have sent a little of what they promised, and a fourth has many uploads open.
		for _, source := range append([]string{"a", "b", "c"}, slices.Repeat([]string{"greedy"}, 20)...) {
			rest, sender := io.Pipe()
			defer func() { _ = sender.Close() }()
			go func() { _ = read(source, io.MultiReader(strings.NewReader(strings.Repeat("x", size)), rest)) }()
			synctest.Wait()
		}
		if err := read("crew", strings.NewReader(strings.Repeat("x", size))); err != nil {
			t.Error(err)
		}
	})
}

func TestTheLongestIdleConnectionMakesRoom(t *testing.T) {
	cs := newConnections(6, nil)
	var conns []net.Conn
	open := func(states ...http.ConnState) {
		conn, _ := net.Pipe()
		conns = append(conns, conn)
		cs.opened(t.Context(), conn)
		for _, state := range append([]http.ConnState{http.StateNew}, states...) {
			cs.changed(conn, state)
		}
	}
	check := func(want ...int) {
		t.Helper()
		var closed []int
		for i, conn := range conns {
			if conn.SetDeadline(time.Time{}) != nil {
				closed = append(closed, i)
			}
		}
		if !slices.Equal(closed, want) {
			t.Fatalf("hung up on %v, want %v", closed, want)
		}
	}
	open(http.StateActive)
	open(http.StateActive, http.StateIdle)
	open(http.StateActive, http.StateIdle)
	check()
	open(http.StateActive)
	check(1)
	open(http.StateActive)
	open()
	check(1, 2, 5)
	cs.changed(conns[0], http.StateClosed)
	open()
	check(1, 2, 5)
}

func TestAnUploadKeepsItsRoomWhileJudgingNeedsARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate(maxWindow), time.Now()
		for _, want := range []time.Duration{0, time.Second, 2 * time.Second} {
			leave, err := g.enter(t.Context(), want.String(), firstWindow, func() time.Duration { return time.Second })
			if err != nil || time.Since(began) != want {
				t.Fatalf("it got in after %v, not %v: %v", time.Since(began), want, err)
			}
			leave()
		}
		time.Sleep(time.Second)
	})
}
