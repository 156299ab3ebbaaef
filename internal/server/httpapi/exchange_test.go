package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/platform/admission"
	"example.org/entente/internal/platform/budget"
)

// serveOn runs a handler as a store does, and returns what begins a request on a connection of its own.
func serveOn(t *testing.T, cs *connections, h http.HandlerFunc) (begin func(request string) net.Conn) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		x, r := cs.exchange(w, r)
		defer x.end()
		h(x, r)
	}))
	server.Config.ConnContext, server.Config.ConnState = cs.opened, cs.changed
	server.Start()
	t.Cleanup(server.Close)
	return func(request string) net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprint(conn, request)
		return conn
	}
}

func statusOn(conn net.Conn) (int, error) {
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // closing would read it, and the connection ends with the test
	if err != nil {
		return 0, err
	}
	return answer.StatusCode, nil
}

func TestUnfinishedRequestsKeepNobodyOut(t *testing.T) {
	for name, handle := range map[string]func(io.Reader){
		"refused unread": func(io.Reader) {},
		"being read":     func(body io.Reader) { _, _ = io.ReadAll(body) },
	} {
		cs, handled := newConnections(8, nil), make(chan struct{}, 8)
		begin := serveOn(t, cs, func(_ http.ResponseWriter, r *http.Request) {
			handled <- struct{}{}
			handle(r.Body)
		})
		for range cs.most {
			begin("POST / HTTP/1.1\r\nHost: store\r\nContent-Length: 2\r\n\r\n")
			<-handled
		}
		var err error
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if _, err = statusOn(begin("GET / HTTP/1.1\r\nHost: store\r\n\r\n")); err == nil {
				break
			}
		}
		if err != nil {
			t.Errorf("beside requests that are %s: %v", name, err)
		}
	}
}

func TestConnectionsFitInTheBudget(t *testing.T) {
	b, err := budget.New(256 << 20)
	if most := newConnections(1<<20, b).most; err != nil || most < 1000 || most*connectionSize > 64<<20 {
		t.Errorf("a store of 256 MiB keeps %d connections: %v", most, err)
	}
}

func TestUnreadAnswersHoldUpOnlyOtherLargeOnes(t *testing.T) {
	const large = 32 << 20 // more than a socket takes
	room := answers{admission.New(4 << 20), admission.New(3 * large)}
	begin := serveOn(t, newConnections(1024, nil), func(w http.ResponseWriter, r *http.Request) {
		room.count(r.Context(), r.URL.Path, func(w http.ResponseWriter, _ error) { w.WriteHeader(http.StatusTooManyRequests) })
		size, _ := strconv.Atoi(r.URL.RawQuery)
		w.WriteHeader(http.StatusOK)
		_, _ = w.Write(make([]byte, size))
	})
	for _, c := range []struct {
		reader     string
		size, want int
	}{
		{"gis", large, http.StatusOK}, {"gis", large, http.StatusTooManyRequests}, {"map", large, http.StatusOK},
		{"officer", large, http.StatusTooManyRequests}, {"officer", 500 << 10, http.StatusOK}, {"gis", 1000, http.StatusOK},
	} {
		if status, err := statusOn(begin(fmt.Sprintf("GET /%s?%d HTTP/1.1\r\nHost: store\r\n\r\n", c.reader, c.size))); status != c.want {
			t.Errorf("%+v got %d, %v", c, status, err)
		}
	}
}

func TestOnlyAnUploadThatHasStalledIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cs := newConnections(2, nil)
		open := func() (_ *connection, isCut func() bool) {
			conn, _ := net.Pipe()
			return cs.opened(t.Context(), conn).Value(connectionKey{}).(*connection), func() bool { return conn.SetDeadline(time.Time{}) != nil }
		}
		upload, uploadIsCut := open()
		upload.last.Store(new("a good token"))
		cs.changed(upload.conn, stateWaiting)
		time.Sleep(stalled / 2)
		if _, isCut := open(); !isCut() || uploadIsCut() {
			t.Error("a newcomer took the place of an upload that was under way")
		}
		time.Sleep(stalled)
		if _, isCut := open(); isCut() || !uploadIsCut() {
			t.Error("an upload that had stalled kept a newcomer out")
		}
	})
}

// Sources open connections in a random order, and keep every request under way. Whatever the greedy ones hold, a device must get in and stay.
func TestSourcesThatTrickleOnEveryConnectionKeepNobodyOut(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, cs := rand.New(rand.NewPCG(seed, 0)), newConnections(400, nil)
			begin := func(source string) (isCut func() bool) {
				conn, _ := net.Pipe()
				cs.authorized(cs.opened(t.Context(), conn).Value(connectionKey{}).(*connection), "a good token", source)
				cs.changed(conn, []http.ConnState{stateWaiting, http.StateActive}[random.IntN(2)])
				return func() bool { return conn.SetDeadline(time.Time{}) != nil }
			}
			hubs := 1 + random.IntN(20)
			spared := []func() bool{begin("hub-0")}
			for i := range 3 * cs.most {
				if begin(fmt.Sprint("hub-", random.IntN(hubs))); i > cs.most && i%20 == 0 {
					spared = append(spared, begin(fmt.Sprint("crew-", i)))
				}
			}
			if at := slices.IndexFunc(spared, func(isCut func() bool) bool { return isCut() }); at >= 0 || len(cs.open) > cs.most {
				t.Errorf("seed %d: request %d was cut, and %d connections are open", seed, at, len(cs.open))
			}
			for conn := range cs.open {
				cs.changed(conn, http.StateIdle)
			}
			if len(cs.requests)+len(cs.many) > 0 {
				t.Errorf("seed %d: %d sources still have requests", seed, len(cs.requests))
			}
		})
	}
}

func TestAReadOfThePastTakesATurnOfTheScans(t *testing.T) {
	s := &Server{pools: newPools(nil, 1)}
	s.pools.scans = admission.New(0)
	for _, at := range []time.Time{{}, time.Now()} {
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := s.entranceOf("GET /v1/fact", Readers, &factQuery{KnownAtParam: KnownAtParam{at}})(ended, "reader")
		if (err == nil) != at.IsZero() {
			t.Errorf("with no turn free, a read of %v gets %v", at, err)
		}
	}
}
