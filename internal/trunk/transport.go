package trunk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	netrpc "net/rpc"
	"slices"
	"sync"
	"sync/atomic"

	"entente/internal/rpc"
)

// A Transport sends brief calls by trunk, and all others through the transport under it.
type Transport struct {
	life  context.Context
	under http.RoundTripper
	brief []string // paths

	mu     sync.Mutex
	trunks map[string]*trunk // by address
}

// NewTransport returns a transport whose trunks end with ctx. The methods that it
// names must be idempotent.
func NewTransport(ctx context.Context, under http.RoundTripper, brief ...string) *Transport {
	t := &Transport{life: ctx, under: under, trunks: map[string]*trunk{}}
	for _, name := range brief {
		t.brief = append(t.brief, rpc.Version+name)
	}
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.ContentLength <= 0 || r.ContentLength > maxBody || !slices.Contains(t.brief, r.URL.Path) {
		return t.under.RoundTrip(r)
	}
	defer r.Body.Close()
	req := Request{r.URL.Path, make([]byte, r.ContentLength)}
	if _, err := io.ReadFull(r.Body, req.Body); err != nil {
		return nil, err
	}
	a, err := t.to(r).call(r.Context(), req)
	if errors.Is(err, errBroken) {
		// The store may have restarted since the trunk was last used.
		a, err = t.to(r).call(r.Context(), req)
	}
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: a.Status, Body: io.NopCloser(bytes.NewReader(a.Body)), ContentLength: int64(len(a.Body)), Request: r}, nil
}

// to returns the trunk for a request, which may still be opening.
func (t *Transport) to(r *http.Request) *trunk {
	t.mu.Lock()
	defer t.mu.Unlock()
	tr := t.trunks[r.URL.Host]
	if tr == nil || tr.ctx.Err() != nil {
		tr = &trunk{opened: make(chan struct{})}
		tr.ctx, tr.close = context.WithCancel(t.life)
		t.trunks[r.URL.Host] = tr
		go tr.run(t.under, r.URL.Scheme+"://"+r.URL.Host+path)
	}
	return tr
}

var errBroken = errors.New("the connection broke")

// A trunk is the calling end of one connection.
type trunk struct {
	ctx     context.Context
	close   context.CancelFunc
	answers atomic.Int64

	opened chan struct{} // guards the rest
	client *netrpc.Client
	err    error
}

func (tr *trunk) run(under http.RoundTripper, url string) {
	conn, err := upgrade(tr.ctx, under, url)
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
	out := newSpool(conn)
	tr.client = netrpc.NewClient(out)
	close(tr.opened)
	out.drain(tr.ctx)
}

func upgrade(ctx context.Context, under http.RoundTripper, url string) (io.ReadWriteCloser, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	r.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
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

func (tr *trunk) call(ctx context.Context, req Request) (*Answer, error) {
	answers := tr.answers.Load()
	var done chan *netrpc.Call
	for opened, a := tr.opened, new(Answer); ; {
		select {
		case <-opened:
			if tr.err != nil {
				return nil, tr.err
			}
			opened, done = nil, tr.client.Go(method, &req, a, make(chan *netrpc.Call, 1)).Done
		case call := <-done:
			if call.Error != nil {
				tr.close()
				return nil, fmt.Errorf("%w: %v", errBroken, call.Error) //nolint:errorlint // an io.EOF would pass for a stream's end
			}
			tr.answers.Add(1)
			return a, nil
		case <-ctx.Done():
			// After a cut, TCP may wait a minute before it tries again. A new connection does not.
			if errors.Is(ctx.Err(), context.DeadlineExceeded) && tr.answers.Load() == answers {
				tr.close()
			}
			return nil, context.Cause(ctx)
		}
	}
}
