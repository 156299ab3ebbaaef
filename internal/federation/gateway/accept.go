package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/socket"
)

// maxHandshakes bounds the connections whose callers are not yet proven. Past
// it the oldest is dropped, so that idle strangers cannot lock a partner out.
const maxHandshakes = 1024

func (g *Gateway) accept(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var recent [maxHandshakes]context.CancelFunc
	for n := 0; ; n = (n + 1) % maxHandshakes {
		raw, err := g.Listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !host.Sleep(ctx, afterFailure) {
				return
			}
			g.Log.Warn("cannot accept a partner's connection", "error", err)
			continue
		}
		if recent[n] != nil {
			recent[n]()
		}
		proving, cancel := context.WithTimeout(ctx, handshakeTimeout)
		recent[n] = cancel
		wg.Go(func() {
			defer cancel()
			w := &wire{Conn: raw}
			if !g.greet(ctx, proving, w) {
				_ = w.Close()
			}
		})
	}
}

// greet proves the caller on a new connection before proving ends, then runs
// its link or adds it to one. It reports whether the connection is still in use.
func (g *Gateway) greet(ctx, proving context.Context, w *wire) bool {
	socket.Tune(w.Conn)
	stop := context.AfterFunc(proving, func() { _ = w.SetDeadline(time.Now()) })
	defer stop()
	config, site := g.tlsConfig(), uint64(0)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		site = siteOf(hello.SupportedProtos)
		if theirs := hello.SupportedProtos; len(theirs) > 0 && theirs[0] != protocol && strings.HasPrefix(theirs[0], "entente/") {
			g.note(Target{}, wrongVersion(fmt.Sprintf("%.16q", theirs[0])))
		}
		return nil, nil //nolint:nilnil // this keeps the config, which refuses such a caller
	}
	secure := tls.Server(w, config)
	h, err := readHello(secure)
	if err != nil {
		if op := new(net.OpError); errors.As(err, &op) && op.Op == "remote error" {
			g.note(Target{}, Trouble{WrongKey, "a caller rejected this gateway's key: its treaty does not name this network, or pins another key"})
		}
		return false
	}
	certificate := secure.ConnectionState().PeerCertificates[0]
	peer, err := g.admit(certificate)
	if err != nil {
		// An unproven name is never a key of the table, or strangers could fill it.
		trouble, answer := troubleOf(err), signalWrongKey
		if trouble.Kind == NotInTreaty {
			answer = signalNotInTreaty
		}
		g.note(Target{}, trouble)
		_, _ = secure.Write([]byte{byte(answer)}) // a courtesy
		return false
	}
	if proof, err := g.unlessSuperseded(peer.Network, site); err != nil {
		if g.note(Target{}, troubleOf(err)); h.Use == useControl {
			_, _ = secure.Write(append([]byte{byte(signalFormerSite)}, proof...)) // it dials again
			_ = secure.CloseWrite()
			_, _ = io.Copy(io.Discard, secure) // or a reset could overtake the proof
		}
		return false
	}
	if h.Use == useControl && stop() {
		if err := g.copies.admit(peer, h, site); err != nil {
			g.note(Target{}, troubleOf(err))
			return false
		}
		l := g.newLink(ctx, peer, certificate, Target{Network: peer.Network})
		l.hello, l.site = h, site
		g.note(l.target, troubleOf(l.run(w, secure, false)))
		return false
	}
	if h.Use != useDiallerCalls && h.Use != useListenerCalls {
		return false
	}
	l := g.awaitLink(proving, peer, h)
	if l == nil || !stop() || l.attach(w) != nil {
		return false
	}
	l.employ(newConn(w, secure), h.Use == useListenerCalls)
	return true
}

// awaitLink finds the link that a hello names. A lost packet can make its control connection the later one.
func (g *Gateway) awaitLink(ctx context.Context, peer rpc.Peer, h hello) *link {
	for {
		changed := g.changed.Wait()
		g.mu.Lock()
		links := g.partners[peer.Network].links
		g.mu.Unlock()
		for _, l := range links {
			if !l.dialler() && l.peer == peer && l.hello.Link == h.Link {
				return l
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
