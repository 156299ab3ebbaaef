package node

import (
	"bytes"
	"context"
	"log"
	"log/slog"
	"net"
	"net/http"
	"time"

	"example.org/entente/internal/platform/rpcmux"
	"example.org/entente/internal/platform/socket"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/webhook"
)

// homeHandshake bounds the opening of a connection inside a network.
const homeHandshake = 10 * time.Second

// homeTransport is HTTP/1.1, so that a large answer never holds up a small one.
func homeTransport(gate *trust.Gate, hooks Hooks) *http.Transport {
	if hooks.Dial == nil {
		// The probes find a peer that lost power while a call waited on it.
		probes := net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 2 * time.Second, Count: 3}
		hooks.Dial = socket.Racing(net.Dialer{Timeout: homeHandshake, KeepAliveConfig: probes})
	}
	return &http.Transport{
		DialTLSContext:      gate.Dialer(hooks.Dial, homeHandshake),
		DisableCompression:  true,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     2 * time.Minute,
	}
}

// outsideTransport reaches the receivers of webhooks.
func outsideTransport() *http.Transport {
	t := http.DefaultTransport.(*http.Transport).Clone()
	t.DialContext = socket.Racing(net.Dialer{Timeout: 30 * time.Second})
	t.RegisterProtocol("smtp", webhook.Mailer{})
	t.RegisterProtocol("smtps", webhook.Mailer{})
	return t
}

// briefCalls are the methods that go by trunk: those that single writes and reads wait
// for, and those that a store makes of every other, which would each need a second connection.
var briefCalls = []string{
	"lease/digest", "lease/relay", "spelling/backfill", "spelling/plain", "query/plain", "query/spellings",
	"time/read", "store/ping", "store/write", "store/sums", "store/append", "store/compare", "query/fact",
	"store/lag", "store/holds", "store/hold-summaries", "store/put",
	"query/status", "query/versions", "query/backfill", "query/roster/look-up", "time/survey", "docs", "docs/push", "watch",
}

// nodeTransport is homeTransport, with trunks for a store's brief calls. Dismissals pass a gate of their own.
func nodeTransport(role string, gate, dismissals *trust.Gate, hooks Hooks) (_ http.RoundTripper, hangUp func()) {
	home, retired := homeTransport(gate, hooks), homeTransport(dismissals, hooks)
	retired.DisableKeepAlives = true
	both := dismissing{home, retired}
	if role != trust.RoleStore {
		return both, home.CloseIdleConnections
	}
	ctx, hangUp := context.WithCancel(context.Background())
	return rpcmux.NewTransport(ctx, both, briefCalls...), hangUp
}

// serverLog passes on net/http's complaints, such as a handler's panic. It
// drops those about handshakes, which callers abandon all the time.
func serverLog(to *slog.Logger) *log.Logger { return log.New(complaints{to}, "", 0) }

type complaints struct{ log *slog.Logger }

func (c complaints) Write(line []byte) (int, error) {
	if !bytes.HasPrefix(line, []byte("http: TLS handshake error")) {
		c.log.Error(string(bytes.TrimSpace(line)))
	}
	return len(line), nil
}
