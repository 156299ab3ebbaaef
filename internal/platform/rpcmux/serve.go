package rpcmux

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	netrpc "net/rpc"
	"net/url"
	"runtime/debug"
	"sync"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// Handler serves next, both directly and over the trunks that stores open, which
// end with ctx. Every call passes the gate, however old its trunk is.
func Handler(ctx context.Context, gate *trust.Gate, next http.Handler, log *slog.Logger) http.Handler {
	return gate.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != path {
			next.ServeHTTP(w, r)
		} else if err := serve(ctx, w, &end{r, gate.Recheck(r.TLS), next, log}); err != nil {
			rpc.WriteError(w, err)
		}
	}))
}

func serve(ctx context.Context, w http.ResponseWriter, e *end) error {
	if rpc.Caller(e.opening.Context()).Role != trust.RoleStore {
		return fmt.Errorf("%w: only a store may open a trunk", rpc.ErrForbidden)
	}
	// The answer follows the hijack. Were it sent first, net/http could read a byte of the first call.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, _ = io.WriteString(conn, switching) // if this fails, so does the first read
	e.serve(newCodec(context.WithoutCancel(e.opening.Context()), conn))
	return nil
}

// serve answers calls until the connection ends. The server of net/rpc would grow a new goroutine's stack for each.
func (e *end) serve(c *codec) {
	var calls sync.WaitGroup
	var writing sync.Mutex
	for c.ReadRequestHeader(new(netrpc.Request)) == nil {
		req := new(Request)
		_ = c.ReadRequestBody(req) // it has been read already
		calls.Add(1)
		host.Go(func() {
			defer calls.Done()
			var a rpc.Answer
			e.post(req, &a)
			writing.Lock()
			defer writing.Unlock()
			_ = c.WriteResponse(&netrpc.Response{Seq: req.seq}, &a) // if this fails, so does the next read
		})
	}
	calls.Wait()
	_ = c.Close() // it has ended
}

const (
	switching = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n"
	tooLarge  = http.StatusRequestEntityTooLarge
)

// An end is the serving end of one trunk.
type end struct {
	opening *http.Request
	recheck func() error
	handler http.Handler
	log     *slog.Logger
}

// post serves one call. As under net/http, a panic fails only that call.
func (e *end) post(req *Request, a *rpc.Answer) {
	defer func() {
		if cause := recover(); cause != nil {
			e.log.Error("panic in a call", "name", req.name, "cause", cause, "stack", string(debug.Stack()))
			*a = rpc.Answer{Status: http.StatusInternalServerError, Body: []byte("the call panicked")}
		}
	}()
	if err := e.recheck(); err != nil {
		rpc.WriteError(a, err)
		return
	}
	r := e.opening.WithContext(req.ctx)
	r.Method, r.URL, r.Header, r.Body = http.MethodPost, &url.URL{Path: rpc.Version + req.name}, nil, rpc.NewRequest(req.parts[0])
	a.Status = http.StatusOK
	if e.handler.ServeHTTP(a, r); len(a.Body) > maxAnswer {
		*a = rpc.Answer{Status: tooLarge}
	}
}
