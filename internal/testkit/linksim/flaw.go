package linksim

import (
	"context"
	"time"

	"example.org/entente/internal/platform/host"
)

// A Flaw makes a link of little use, while it still passes heartbeats.
type Flaw int64

// The flaws.
const (
	Sound   Flaw = iota
	Narrow       // a connection stops at the first write that would need a full packet
	Trickle      // each connection carries 400 bytes a second
)

// Spoil gives both directions a flaw, until Heal.
func (l *Link) Spoil(f Flaw) {
	l.wires[A].flaw.Store(int64(f))
	l.wires[B].flaw.Store(int64(f))
}

// passes waits until n bytes have got past the wire's flaw, and reports false if ctx ended first.
func (w *wire) passes(ctx context.Context, n int) bool {
	const step, trickled = 50 * time.Millisecond, 20
	for {
		switch flaw := Flaw(w.flaw.Load()); {
		case flaw == Trickle && n > 0:
			n -= trickled
		case flaw != Narrow || n < segment:
			return true
		}
		if !host.Sleep(ctx, step) {
			return false
		}
	}
}
