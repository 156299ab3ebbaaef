package gateway

import (
	"context"
	"slices"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/socket"
)

// A turn makes one write of n bytes of an answer, when it is due.
type turn func(ctx context.Context, n int, write func() error) error

// turnsFor returns how the answer to a partner's call is to be written on a connection, and in pieces of at most what size.
func (c *conn) turnsFor(method string) (_ turn, piece func() int) {
	l, rank := c.link, slices.Index(route.Fetches[:], method)
	if rank < 0 {
		socket.LimitUnsent(c.wire.Conn, 2*chunk)
		return func(ctx context.Context, n int, write func() error) error {
			l.pacer.charge(n)
			return l.turns.send(ctx, method, c.gathered(write))
		}, wholeChunks
	}
	unsent := 0
	return func(ctx context.Context, n int, write func() error) error {
		return l.turns.send(ctx, route.BacklogCall, func() error {
			if err := l.pacer.await(ctx, rank, n); err != nil {
				return err
			}
			defer l.pacer.wrote()
			// What a stalled socket has banked leaves in a burst, beside all that the pacer has dealt.
			if bank := max(l.pacer.piece()-4*packet, 1); bank != unsent {
				unsent = bank
				socket.LimitUnsent(c.wire.Conn, bank)
			}
			return c.gathered(write)()
		})
	}, l.pacer.piece
}

func wholeChunks() int { return chunk }

func (l *link) soundNow() {
	l.sound.Store(true)
	l.wake()
}
