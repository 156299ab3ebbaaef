package rpcmux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	netrpc "net/rpc"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/socket"
)

// A Transport is an rpc.Carrier of brief calls. All others go through the transport under it.
type Transport struct {
	http.RoundTripper
	life  context.Context
	brief []string

	mu     sync.Mutex
	trunks map[[2]string]*trunk // by URL and node
}

// NewTransport returns a transport whose trunks end with ctx. The methods that it
// names must be idempotent.
func NewTransport(ctx context.Context, under http.RoundTripper, brief ...string) *Transport {
	return &Transport{RoundTripper: under, life: ctx, brief: brief, trunks: map[[2]string]*trunk{}}
}

// Carry implements rpc.Carrier.
func (t *Transport) Carry(ctx context.Context, to rpc.Endpoint, name string, request [][]byte) (*rpc.Answer, error) {
	if rpc.Size(request) > maxRequest || !slices.Contains(t.brief, name) {
		return nil, rpc.ErrNotCarried
	}
	req := &Request{name: name, parts: request}
	a, err := t.to(to).call(ctx, req)
	if errors.Is(err, errBroken) {
		// The store may have restarted since the trunk was last used.
		a, err = t.to(to).call(ctx, req)
	}
	if err == nil && a.Status == tooLarge {
		return nil, rpc.ErrNotCarried
	}
	return a, err
}

// to returns the trunk to a node, which may still be opening.
func (t *Transport) to(node rpc.Endpoint) *trunk {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := [2]string{node.URL, node.Node}
	tr := t.trunks[key]
	if tr == nil || tr.ctx.Err() != nil {
		tr = &trunk{opened: make(chan struct{})}
		tr.ctx, tr.close = context.WithCancel(t.life)
		t.trunks[key] = tr
		go tr.run(t.RoundTripper, node)
	}
	return tr
}

var errBroken = errors.New("the connection broke")

// A trunk is the calling end of one connection.
type trunk struct {
	ctx     context.Context
	close   context.CancelFunc
	answers atomic.Int64

	reached atomic.Bool // the other machine has taken the connection
	socket  atomic.Pointer[net.Conn]

	opened chan struct{} // guards the rest
	client *netrpc.Client
	out    *spool
	err    error
}

func (tr *trunk) run(under http.RoundTripper, to rpc.Endpoint) {
	trace := &httptrace.ClientTrace{
		TLSHandshakeStart: func() { tr.reached.Store(true) },
		GotConn:           func(got httptrace.GotConnInfo) { tr.socket.Store(&got.Conn) },
	}
	conn, err := upgrade(httptrace.WithClientTrace(tr.ctx, trace), under, to)
	if err != nil {
		if tr.err = err; tr.ctx.Err() != nil {
			tr.err = errBroken
		}
		tr.close()
		close(tr.opened)
		return
	}
	context.AfterFunc(tr.ctx, func() { _ = conn.Close() })
	defer tr.close()
	tr.out = newSpool(conn)
	tr.client = netrpc.NewClientWithCodec(newCodec(tr.ctx, tr.out))
	close(tr.opened)
	tr.out.drain(tr.ctx)
}

func upgrade(ctx context.Context, under http.RoundTripper, to rpc.Endpoint) (io.ReadWriteCloser, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, to.URL+path, nil)
	if err != nil {
		return nil, err
	}
	r.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
	to.Address(r)
	resp, err := under.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if conn, ok := resp.Body.(io.ReadWriteCloser); ok {
		return conn, nil
	}
	defer resp.Body.Close()
	return nil, fmt.Errorf("open a trunk: %w", rpc.ReadError(resp))
}

func (tr *trunk) call(ctx context.Context, req *Request) (*rpc.Answer, error) {
	answers := tr.answers.Load()
	var done chan *netrpc.Call
	for opened, a := tr.opened, new(rpc.Answer); ; {
		select {
		case <-opened:
			if tr.err != nil {
				return nil, tr.err
			}
			opened, done = nil, tr.client.Go(req.name, req, a, make(chan *netrpc.Call, 1)).Done
		case call := <-done:
			if call.Error != nil {
				tr.close()
				return nil, fmt.Errorf("%w: %v", errBroken, call.Error) //nolint:errorlint // an io.EOF would pass for a stream's end
			}
			tr.answers.Add(1)
			return a, nil
		case <-ctx.Done():
			// After a cut, TCP may wait a minute before it tries again. A new connection does not.
			if errors.Is(ctx.Err(), context.DeadlineExceeded) && tr.answers.Load() == answers && tr.cut() {
				tr.close()
			} else if done != nil {
				_, _ = tr.out.Write(appendHead(nil, req.seq, 0, 0)) // if this fails, the call only runs to its end
			}
			return nil, context.Cause(ctx)
		}
	}
}

// cut reports whether the path may be at fault for a silence. If the other machine has acknowledged all
// that was sent, its store is only busy, and a handshake would add to that.
func (tr *trunk) cut() bool {
	if conn := tr.socket.Load(); conn != nil {
		return !socket.Delivered(*conn)
	}
	return !tr.reached.Load()
}
