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
	server := netrpc.NewServer()
	if err := server.RegisterName(service, e); err != nil {
		return err
	}
	// The answer follows the hijack. Were it sent first, net/http could read a byte of the first call.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, _ = io.WriteString(conn, switching) // if this fails, so does the first read
	server.ServeCodec(newCodec(context.WithoutCancel(e.opening.Context()), conn))
	return nil
}

const (
	switching       = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n"
	service, method = "T", "T.Post"
	tooLarge        = http.StatusRequestEntityTooLarge
)

// An end is the serving end of one trunk.
type end struct {
	opening *http.Request
	recheck func() error
	handler http.Handler
	log     *slog.Logger
}

// Post serves one call. As under net/http, a panic fails only that call.
func (e *end) Post(req *Request, a *rpc.Answer) (err error) {
	host.GrowStack()
	defer func() {
		if cause := recover(); cause != nil {
			e.log.Error("panic in a call", "name", req.name, "cause", cause, "stack", string(debug.Stack()))
			*a = rpc.Answer{Status: http.StatusInternalServerError, Body: []byte("the call panicked")}
		}
	}()
	if err := e.recheck(); err != nil {
		rpc.WriteError(a, err)
		return nil
	}
	r := e.opening.WithContext(req.ctx)
	r.Method, r.URL, r.Header, r.Body = http.MethodPost, &url.URL{Path: rpc.Version + req.name}, nil, rpc.NewRequest(req.parts[0])
	a.Status = http.StatusOK
	if e.handler.ServeHTTP(a, r); len(a.Body) > maxAnswer {
		*a = rpc.Answer{Status: tooLarge}
	}
	return nil
}
