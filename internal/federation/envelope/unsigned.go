package envelope

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A gateway can hold up a partner's word of its upgrade. So silence does not excuse a call from being signed:
// the partner must keep showing, under its own signature, that it still runs release 0.4.0.
const (
	// proofLasts is how long after a question its answer admits new calls.
	proofLasts = 20 * time.Second
	// proofTimeout allows for a thin link with a long queue.
	proofTimeout = 45 * time.Second
)

var errUpgraded = errors.New("it runs Entente 0.5.0 or later, and the call is of an earlier release: upgrade all of its nodes")

// An inquiry is one store's questions about one partner's release. Only one is under way at a time.
type inquiry struct {
	mu       sync.Mutex
	provedAt time.Time // when the last question that was answered began
	open     *question
	turn     int
}

type question struct {
	done chan struct{}
	err  error
}

// serveUnsigned serves a call for as long as its partner proves to run a release that cannot sign.
func (g *Guard) serveUnsigned(w http.ResponseWriter, r *http.Request, partner string, next http.Handler) {
	ctx, breakOff := context.WithCancel(r.Context())
	defer breakOff()
	if err := g.proveOld(ctx, partner, time.Now().Add(-proofLasts)); errors.Is(err, errUpgraded) {
		http.Error(w, fmt.Sprintf("%s: %v", partner, err), http.StatusUnauthorized)
		return
	} else if err != nil {
		rpc.WriteError(w, fmt.Errorf("%w: the call is not signed, and %.70q has not shown that it runs Entente 0.4.0: %v", rpc.ErrUnavailable, partner, err)) //nolint:errorlint // the cause must not choose the status
		return
	}
	go func() {
		defer breakOff()
		// This renews the proof before it lapses, so no call beside an open watch has to wait for one.
		for host.Sleep(ctx, proofLasts/4) && g.proveOld(ctx, partner, time.Now().Add(-proofLasts*2/3)) == nil {
			continue
		}
	}()
	next.ServeHTTP(w, r.WithContext(ctx))
}

// proveOld returns nil once the partner has answered, as release 0.4.0, a question that was asked after some time.
func (g *Guard) proveOld(ctx context.Context, partner string, since time.Time) error {
	if state := g.State(); state.ProtocolWith(partner) >= metadata.Protocol3 {
		return errUpgraded
	} else if !state.EverMember(partner) {
		return errors.New("it is no member")
	}
	v, _ := g.inquiries.LoadOrStore(partner, new(inquiry))
	for {
		q := g.ask(ctx, partner, v.(*inquiry), since)
		if q == nil {
			return nil
		}
		select {
		case <-q.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if errors.Is(q.err, rpc.ErrRefused) {
			return errUpgraded
		} else if q.err != nil {
			return q.err
		}
	}
}

// ask returns the question to wait for, or nil if there is a proof from after some time.
func (g *Guard) ask(ctx context.Context, partner string, in *inquiry, since time.Time) *question {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.provedAt.After(since) {
		return nil
	} else if in.open != nil {
		return in.open
	}
	q, began, turn := &question{done: make(chan struct{})}, time.Now(), in.turn
	in.open = q
	go func() {
		defer close(q.done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proofTimeout)
		defer cancel()
		q.err = g.AskIfOld(ctx, partner, turn)
		in.mu.Lock()
		defer in.mu.Unlock()
		if in.open = nil; q.err == nil {
			in.provedAt = began
		} else {
			in.turn++
		}
	}()
	return q
}
