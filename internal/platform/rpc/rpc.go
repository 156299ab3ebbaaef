// Package rpc is how nodes call each other: CBOR over HTTP. The transport is
// handed in. In production it is mutual TLS; a simulation calls handlers directly.
package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"example.org/entente/internal/base/wire"
)

// MaxMessage bounds a request, an answer, and each message of a stream.
const MaxMessage = 128 << 20

// An Endpoint is somewhere to send calls: a node, or a route through a gateway.
type Endpoint struct {
	Transport http.RoundTripper
	URL       string // scheme, host and any path prefix, with no slash at the end
	Node      string // the only node that may answer; empty for any
}

// A Peer is the proven identity of a caller.
type Peer struct {
	Network string
	Node    string // empty for a partner, whose calls come through a gateway
	Role    string
}

type peerKey struct{}

// WithCaller records who is calling. Only code that has authenticated the caller uses it.
func WithCaller(ctx context.Context, p Peer) context.Context {
	return context.WithValue(ctx, peerKey{}, p)
}

// Caller returns who is calling a handler.
func Caller(ctx context.Context) Peer {
	p, _ := ctx.Value(peerKey{}).(Peer)
	return p
}

// A Method is a call with one request and one answer. Its value is its name.
type Method[Req, Resp any] string

// Call sends req and waits for the answer. After an error the call may or may
// not have had its effect, so methods are idempotent.
func (m Method[Req, Resp]) Call(ctx context.Context, to Endpoint, req Req) (resp Resp, err error) {
	parts, err := encode(req)
	if err != nil {
		return resp, fmt.Errorf("%s: %w", m, err)
	}
	if carrier, ok := to.Transport.(Carrier); ok {
		answer, err := carrier.Carry(ctx, to, string(m), parts)
		if err == nil {
			err = answer.read(&resp)
		}
		if err == nil {
			return resp, nil
		} else if !errors.Is(err, ErrNotCarried) {
			return resp, fmt.Errorf("%s: %w", m, err)
		}
	}
	r, err := post(ctx, to, string(m), parts)
	if err != nil {
		return resp, err
	}
	defer r.Body.Close()
	if err := readMessage(r.Body, r.ContentLength, &resp); err != nil {
		return resp, fmt.Errorf("%s: read answer: %w", m, err)
	}
	return resp, nil
}

// Handle serves the method on mux.
func (m Method[Req, Resp]) Handle(mux *http.ServeMux, serve func(context.Context, Req) (Resp, error)) {
	handle(mux, string(m), func(ctx context.Context, req Req, w http.ResponseWriter) error {
		resp, err := serve(ctx, req)
		if err != nil {
			return err
		}
		b, err := wire.Marshal(resp)
		if err != nil {
			return err
		}
		if a, carried := w.(*Answer); carried {
			a.Body = b
			return nil
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(b)))
		_, _ = w.Write(b) // the caller sees a short answer as an error
		return nil
	})
}

// encode returns a request's CBOR, and then any cargo.
func encode[Req any](req Req) ([][]byte, error) {
	b, err := wire.Marshal(req)
	if l, ok := any(&req).(laden); ok {
		return append([][]byte{b}, l.cargo().parts...), err
	}
	return [][]byte{b}, err
}

func post(ctx context.Context, to Endpoint, name string, parts [][]byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, to.URL+Version+name, bytes.NewReader(parts[0]))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if len(parts) > 1 {
		r.ContentLength = int64(Size(parts))
		r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(new(net.Buffers(slices.Clone(parts)))), nil }
		r.Body, _ = r.GetBody()
	}
	// Neither header is sent. The second lets net/http resend a call that met a
	// kept-alive connection which had died.
	r.Header = http.Header{"User-Agent": {""}, "Idempotency-Key": nil}
	to.Address(r)
	resp, err := to.Transport.RoundTrip(r)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		return nil, fmt.Errorf("%s: %w", name, ReadError(resp))
	}
	return resp, nil
}

func handle[Req any](mux *http.ServeMux, name string, serve func(context.Context, Req, http.ResponseWriter) error) {
	mux.HandleFunc("POST "+Version+name, func(w http.ResponseWriter, r *http.Request) {
		// Every byte of an idle link is paid for.
		if _, carried := w.(*Answer); !carried {
			w.Header()["Date"], w.Header()["Content-Type"] = nil, nil
		}
		var req Req
		if err := readMessage(r.Body, r.ContentLength, &req); errors.Is(err, errCutShort) {
			WriteError(w, fmt.Errorf("%w: read request: %w", ErrUnavailable, err))
		} else if err != nil {
			WriteError(w, fmt.Errorf("%w: read request: %w", ErrRefused, err))
		} else if err := serve(r.Context(), req, w); err != nil {
			WriteError(w, err)
		}
	})
}

// readMessage decodes all of r. A declared size is only a hint, so that a
// caller must really send the bytes that it makes this node hold.
func readMessage(r io.Reader, size int64, into any) error {
	trustedSize := int64(4 << 20)
	if _, hasCargo := into.(laden); hasCargo {
		trustedSize *= 4
	}
	if whole, ok := r.(*Request); ok {
		return decode(whole.bytes, into)
	} else if size > MaxMessage {
		return errTooLarge
	}
	buf := bytes.NewBuffer(make([]byte, 0, min(max(size, 0), trustedSize)+bytes.MinRead))
	if _, err := buf.ReadFrom(io.LimitReader(r, MaxMessage+1)); err != nil {
		return fmt.Errorf("%w: %w", errCutShort, err)
	}
	if buf.Len() > MaxMessage {
		return errTooLarge
	}
	return decode(buf.Bytes(), into)
}

func decode(b []byte, into any) error {
	l, hasCargo := into.(laden)
	if !hasCargo {
		return wire.Unmarshal(b, into)
	}
	rest, err := wire.UnmarshalFirst(b, into)
	l.cargo().Load(rest)
	return err
}
