package socket

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"golang.org/x/net/http/httpproxy"
)

func TestTheWayOutLeadsThroughAWebProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != "border.invalid:7402" || r.Header.Get("Proxy-Authorization") != "Basic Z3c6c2VjcmV0" {
			w.WriteHeader(http.StatusProxyAuthRequired)
		} else if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), io.LimitReader(conn, 5))) // the caller checks the echo
		}
	}))
	defer proxy.Close()
	for password, want := range map[string]string{"secret": "hello", "wrong": "407 Proxy Authentication Required"} {
		choose := (&httpproxy.Config{HTTPSProxy: "http://gw:" + password + "@" + proxy.Listener.Addr().String()}).ProxyFunc()
		way := WayOut{
			Proxy: func(r *http.Request) (*url.URL, error) { return choose(r.URL) },
			Direct: func(ctx context.Context, address string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			},
		}
		addresses, err := way.Resolve(t.Context(), "border.invalid:7402")
		if err != nil {
			t.Fatal(err)
		}
		var got []byte
		if conn, err := way.Dial(t.Context(), addresses[0]); err != nil {
			got = []byte(err.Error())
		} else if _, err := io.WriteString(conn, "hello"); err == nil {
			got, _ = io.ReadAll(conn)
			conn.Close()
		}
		if !strings.Contains(string(got), want) || strings.Contains(string(got), password) {
			t.Errorf("got %q, want %q and no password", got, want)
		}
	}
}
