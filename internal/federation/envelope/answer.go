package envelope

import (
	"context"
	"crypto/cipher"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
)

// An opened envelope is what Open leaves in a call's context, for Require to judge.
type opened struct {
	head
	body []byte
}

type openedKey struct{}

// Open takes each call that a gateway has forwarded out of its envelope, if it has one, and encrypts the answer. It proves nothing.
func Open(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, forwarded := r.Header[route.CallerHeader]; !forwarded {
			next.ServeHTTP(w, r)
			return
		}
		request, err := io.ReadAll(http.MaxBytesReader(w, r.Body, rpc.MaxMessage))
		if err != nil {
			rpc.WriteError(w, fmt.Errorf("%w: read request: %w", rpc.ErrUnavailable, err))
			return
		}
		h, body, has := split(request)
		if r = withBody(r, body); !has {
			next.ServeHTTP(w, r)
			return
		}
		own := freshKey()
		stream, err := streamOf(own, h.Fresh[:], own.PublicKey().Bytes())
		if err != nil {
			rpc.WriteError(w, fmt.Errorf("%w: the request's key: %w", rpc.ErrRefused, err))
			return
		}
		out := &answerWriter{ResponseWriter: w, stream: stream, unsent: own.PublicKey().Bytes()}
		next.ServeHTTP(out, r.WithContext(context.WithValue(r.Context(), openedKey{}, opened{h, body})))
	})
}

// Require refuses a partner's call unless one of that partner's stores has signed it. Only a partner that proves to run release 0.4.0 need not sign.
func (g *Guard) Require(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		state, partner := g.State(), rpc.Caller(r.Context()).Network
		if o, has := r.Context().Value(openedKey{}).(opened); has {
			if err := o.verify(state, partner, callOf(r)); err != nil {
				// The credential of a new store may be on its way.
				rpc.WriteError(w, fmt.Errorf("%w: the call is not proved to be from %.70q: %w", rpc.ErrUnavailable, partner, err))
				return
			}
		} else if !isOpen(callOf(r)) {
			g.serveUnsigned(w, r, partner, next)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (o *opened) verify(state *metadata.State, partner, call string) error {
	if key, _ := state.Key(partner, o.Signer); key.Retired || key.Stolen {
		return fmt.Errorf("the key of %s has been retired", key.Node)
	}
	return state.Verify(partner, o.Signer, purpose, o.signed(partner, state.Home(), call, o.body), o.Signature[:])
}

// An answerWriter encrypts all but an error.
type answerWriter struct {
	http.ResponseWriter
	stream cipher.Stream
	status int
	unsent []byte // its key at first, and then room for the next piece
}

func (a *answerWriter) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *answerWriter) WriteHeader(status int) {
	if size, err := strconv.Atoi(a.Header().Get("Content-Length")); err == nil && size > 0 && status == http.StatusOK {
		a.Header().Set("Content-Length", strconv.Itoa(size+keySize))
	}
	a.status = status
	a.ResponseWriter.WriteHeader(status)
}

func (a *answerWriter) Write(p []byte) (written int, _ error) {
	const mostAtOnce = 64 << 10
	if a.status == 0 {
		a.WriteHeader(http.StatusOK)
	}
	if a.status != http.StatusOK {
		return a.ResponseWriter.Write(p)
	}
	for piece := range slices.Chunk(p, mostAtOnce) {
		out := append(a.unsent, piece...) //nolint:gocritic // the room is used again below
		a.stream.XORKeyStream(out[len(a.unsent):], out[len(a.unsent):])
		if _, err := a.ResponseWriter.Write(out); err != nil {
			return written, err
		}
		a.unsent, written = out[:0], written+len(piece)
	}
	return written, nil
}
