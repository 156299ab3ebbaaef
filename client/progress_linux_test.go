package client

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The kernel takes this whole upload at once, and the far end reads it for longer than the timeout.
func TestAnUploadThatOnlyTheKernelSeesMovingIsNotGivenUp(t *testing.T) {
	const timeout = 2 * time.Second
	store := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for start := time.Now(); time.Since(start) < 3*timeout/2; time.Sleep(100 * time.Millisecond) {
			_, _ = io.CopyN(io.Discard, r.Body, 400)
		}
		fmt.Fprint(w, "{}")
	}))
	store.Listener.Close()
	tinyWindow := func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
	}
	var err error
	store.Listener, err = (&net.ListenConfig{Control: tinyWindow}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	store.Start()
	defer store.Close()
	c, err := New(Config{URLs: []string{store.URL}, Timeout: timeout})
	must(t, err)
	_, err = post[struct{}](t.Context(), c, "/", strings.Repeat("x", piece-2))
	must(t, err)
}
