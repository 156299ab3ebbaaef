package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"entente/internal/platform/admission"
	"entente/internal/platform/budget"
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

func TestUnreadAnswersHoldUpOnlyTheirReader(t *testing.T) {
	const size = 32 << 20 // more than a socket takes
	enter := sending(admission.New(3*size), func(context.Context, string) (func(), error) { return func() {}, nil })
	begin := serveOn(t, newConnections(1024, nil), func(w http.ResponseWriter, r *http.Request) {
		if _, err := enter(r.Context(), r.URL.Path); errors.As(err, new(admission.Full)) {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		_, _ = w.Write(make([]byte, size))
	})
	for _, c := range []struct {
		reader string
		want   int
	}{{"gis", http.StatusOK}, {"gis", http.StatusTooManyRequests}, {"officer", http.StatusOK}} {
		if status, err := statusOn(begin("GET /" + c.reader + " HTTP/1.1\r\nHost: store\r\n\r\n")); status != c.want {
			t.Errorf("%s got %d, %v; want %d", c.reader, status, err, c.want)
		}
	}
}
