package console_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

// tell sends an empty line of an answer that will be enclosed, as a store does whenever its work on a list has moved on.
func tell(w http.ResponseWriter, first bool) {
	if first {
		w.Header().Set("Content-Type", answer.EnclosedType)
		w.WriteHeader(http.StatusAccepted)
	}
	_, _ = io.WriteString(w, "\r\n") // the caller may have gone
	_ = http.NewResponseController(w).Flush()
}

// The page's timers are counted in place of its waiting: each empty line must begin the call's time again.
func TestTheConsoleWaitsForAListWhileItsStoreSaysThatItMovesOn(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	b, p := behindProxy(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	lines, finish := make(chan struct{}), make(chan struct{})
	var waiting atomic.Int32
	defer p.with(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/queue" || r.Header.Get("Accept") != "*/*, "+answer.EnclosedType {
			return r.URL.Path == "/v1/queue"
		}
		waiting.Add(1)
		tell(w, true)
		for told := true; told; {
			select {
			case <-lines:
				tell(w, false)
			case <-finish:
				told = false
			case <-r.Context().Done():
				return true
			}
		}
		inner := httptest.NewRecorder()
		p.store.ServeHTTP(inner, r)
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, _ = packer.Write(inner.Body.Bytes()) // a buffer takes all
		_ = packer.Close()
		_, _ = fmt.Fprintf(w, "HTTP/1.1 %d OK\r\nContent-Encoding: gzip\r\nContent-Type: %s\r\n\r\n%s", inner.Code, inner.Header().Get("Content-Type"), packed.Bytes())
		return true
	})()
	b.run(`(() => { window.restarts = 0; const read = ReadableStreamDefaultReader.prototype.read, set = setTimeout; let timer;
		window.setTimeout = (f, ms, ...rest) => (ms >= 15000 && (timer = true, queueMicrotask(() => timer = false)), set(f, ms, ...rest));
		ReadableStreamDefaultReader.prototype.read = function () { if (timer) window.restarts++; return read.call(this); }; })()`)
	b.press("c")
	labtest.Await(t, "a call for the queue", func() bool { return waiting.Load() > 0 })
	report(t, l, "norvale", "police", 0, status("bridge/ford", "closed"))
	report(t, l, "norvale", "county", 0, status("bridge/ford", "open"))
	for range 3 {
		before := b.run(`window.restarts`)
		lines <- struct{}{}
		b.until(`window.restarts > ` + before)
	}
	close(finish)
	b.see("main", "bridge/ford")
}

func TestTheManualsProxyPassesOnThatAListMovesOn(t *testing.T) {
	t.Parallel()
	heard := make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tell(w, true)
		select {
		case <-heard:
			_, _ = io.WriteString(w, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{\"facts\":7}")
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(store.Close)
	front := behindNginx(t, store.URL)
	ca, err := os.ReadFile(front.ca)
	if err != nil {
		t.Fatal(err)
	}
	api, err := client.New(client.Config{URLs: []string{front.url}, CA: ca})
	if err != nil {
		t.Fatal(err)
	}
	defer api.Close()
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: sync.OnceFunc(func() { close(heard) })})
	if got, err := api.Status(ctx); err != nil || got.Facts != 7 {
		t.Errorf("the status is %+v, with the error %v", got, err)
	}
}
