package socket

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
)

// A WayOut reaches hosts outside the site, through a web proxy where one is named for them.
// The caller must be the first to speak on a connection, as a client of TLS is.
type WayOut struct {
	Proxy  func(*http.Request) (*url.URL, error) // as in http.Transport
	Direct func(ctx context.Context, address string) (net.Conn, error)
}

func (w WayOut) proxyFor(address string) (*url.URL, error) {
	return w.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
}

// viaProxy ends an address that is to be reached through the proxy. NO_PROXY may exempt a name and not
// its addresses, so the choice is made once, from the name.
const viaProxy = " via proxy"

// Resolve returns the addresses to give Dial for a host:port. It leaves a name for its proxy to look up.
func (w WayOut) Resolve(ctx context.Context, address string) ([]string, error) {
	if proxy, err := w.proxyFor(address); proxy != nil || err != nil {
		return []string{address + viaProxy}, err
	}
	return Resolve(ctx, address)
}

// Dial connects to one of Resolve's addresses.
func (w WayOut) Dial(ctx context.Context, address string) (net.Conn, error) {
	address, proxied := strings.CutSuffix(address, viaProxy)
	if !proxied {
		return w.Direct(ctx, address)
	}
	proxy, err := w.proxyFor(address)
	if err != nil {
		return nil, err
	}
	port, known := map[string]string{"http": "80", "https": "443"}[proxy.Scheme]
	if !known {
		return nil, fmt.Errorf("proxy %s: only http and https proxies carry a link; exempt the partner in NO_PROXY", proxy.Host)
	}
	conn, err := w.Direct(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), port)))
	if err == nil && proxy.Scheme == "https" {
		conn, err = Secure(ctx, conn, nil, proxy.Hostname())
	}
	if err == nil {
		err = tunnel(ctx, conn, proxy.User, address)
	}
	if err != nil {
		return nil, fmt.Errorf("proxy %s: %w", proxy.Host, err)
	}
	return conn, nil
}

// tunnel asks a proxy to join a connection to an address (RFC 9110, 9.3.6). It closes the connection if it fails.
func tunnel(ctx context.Context, conn net.Conn, user *url.Userinfo, address string) (err error) {
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			conn.Close()
		}
	}()
	req := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": {"entente"}}}
	if password, _ := user.Password(); user != nil {
		req.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := req.Write(conn); err != nil {
		return err
	}
	const longestAnswer = 64 << 10
	resp, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, longestAnswer)), req) //nolint:bodyclose // its body is the tunnel
	if err == nil && resp.StatusCode/100 != 2 {
		err = fmt.Errorf("it answers %.80q for %s", resp.Status, address)
	}
	return err
}
