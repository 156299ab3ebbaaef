package peers

import (
	"context"
	"fmt"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A GiveUp says when a peer is no longer worth waiting for. Suspect, Out, Stalled and Dead are ever more patient ones.
type GiveUp func(*Peer) bool

// gaveUp is a cancellation, so that a call which it ends is no news about the peer.
type gaveUp string

func (g gaveUp) Error() string { return string(g) + " does not answer" }
func (g gaveUp) Unwrap() error { return context.Canceled }

// Attend runs a conversation with a peer, and breaks it off when giveUp says so.
func Attend[T any](ctx context.Context, p *Peer, giveUp GiveUp, talk func(context.Context) (T, error)) (T, error) {
	if !p.Self() {
		var quit context.CancelCauseFunc
		ctx, quit = context.WithCancelCause(ctx)
		defer quit(nil)
		defer p.Unwatch(p.Watch(giveUp, quit))
	}
	v, err := talk(ctx)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", rpc.ErrUnavailable, context.Cause(ctx))
	}
	return v, err
}

// Ask calls a method of a peer, or serve if the peer is this store.
func Ask[Req, Resp any](ctx context.Context, p *Peer, giveUp GiveUp,
	method rpc.Method[Req, Resp], serve func(context.Context, Req) (Resp, error), req Req,
) (Resp, error) {
	if p.Self() {
		return serve(ctx, req)
	}
	return Attend(ctx, p, giveUp, func(ctx context.Context) (Resp, error) { return Call(ctx, p, method, req) })
}

// Call calls a method of a peer for as long as ctx lasts, and learns from the outcome.
func Call[Req, Resp any](ctx context.Context, p *Peer, method rpc.Method[Req, Resp], req Req) (Resp, error) {
	resp, err := method.Call(ctx, p.Endpoint(), req)
	p.Note(err)
	if err != nil {
		err = fmt.Errorf("%s: %w", p.Name, err)
	}
	return resp, err
}

// FromStore keeps a call from gateways, which face other networks and so are trusted less.
func FromStore[Req, Resp any](serve func(context.Context, Req) (Resp, error)) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (resp Resp, err error) {
		if err := RequireStore(ctx); err != nil {
			return resp, err
		}
		return serve(ctx, req)
	}
}

// RequireStore fails unless the caller is a store.
func RequireStore(ctx context.Context) error {
	if rpc.Caller(ctx).Role != trust.RoleStore {
		return fmt.Errorf("%w: only a store may make this call", rpc.ErrForbidden)
	}
	return nil
}

// NotReady is the error of a store that does not yet answer for a partition.
func NotReady(name string) error {
	return fmt.Errorf("%w: %s is still catching up", rpc.ErrUnavailable, name)
}

// CallTimeout limits a small call between home stores.
const CallTimeout = 8 * time.Second

// ErrNoMajority is the error of a call that needs more replicas than are in reach.
var ErrNoMajority = fmt.Errorf("%w: a majority of the partition's replicas cannot be reached", rpc.ErrUnavailable)
