package store

import (
	"context"
	"io"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// A delivery is one bulletin or several, ready to be acted on.
type delivery struct {
	blocks  []block.Block
	wants   []schedule.Want // for the blocks too, in case they cannot be stored
	coming  []frontier.Span
	at      point
	except  []record.Partition
	opening bool // it has some of the first offers, which come before any point
	notices
}

// notices is what a watch has said between its bulletins. Each stands until the next of its kind.
type notices struct {
	governance uint64 // the digest of the sender's documents, which only a release that is too old leaves out
	shortfall
}

// Up to these sizes a span is news: one that was written since the watch began, and any other.
const freshBytes, lightBytes = 256 << 10, 64 << 10

// open unpacks a bulletin.
func (b *bulletin) open() (delivery, error) {
	tied, err := b.Bundle.Untie()
	d := delivery{blocks: append(b.Blocks, tied...), coming: b.Coming, at: b.At, except: b.Except, opening: b.Opening && len(b.Offers) > 0}
	for i, span := range b.Offers {
		w := schedule.Want{Span: span, Bytes: usualBytes(span), Old: b.Opening}
		if i < len(b.Sizes) {
			w.Bytes = int64(b.Sizes[i]) * sizeUnit
		}
		w.News = !b.Opening && w.Bytes <= freshBytes || span.Len() < logstore.SmallBlock && w.Bytes <= lightBytes
		d.wants = append(d.wants, w)
	}
	for _, block := range d.blocks {
		d.wants = append(d.wants, schedule.Want{Span: block.Span, Bytes: int64(len(block.Body)), News: true})
	}
	return d, err
}

// absorb adds the delivery that came next.
func (d *delivery) absorb(next delivery) {
	d.blocks, d.wants = append(d.blocks, next.blocks...), append(d.wants, next.wants...)
	d.coming, d.notices = append(d.coming, next.coming...), next.notices
	if next.at != (point{}) {
		d.at, d.except = next.at, next.except
	}
}

// readBulletins reads a little ahead, and runs overdue while it waits for the link. The error is set before the channel closes.
func readBulletins(ctx context.Context, in *zstd.Decoder, room int64, patience time.Duration, overdue *time.Timer) (<-chan delivery, *error) {
	const ahead = 8
	inbox, failure := make(chan delivery, ahead), new(error)
	go func() {
		defer close(inbox)
		defer in.Close()
		var said notices
		for t := (tempo{room: room}); *failure == nil; overdue.Reset(patience) {
			var b bulletin
			asked := time.Now()
			if *failure = receiveBulletin(in, &b, &said); *failure != nil {
				return
			}
			overdue.Stop()
			d, err := b.open()
			if *failure = err; err != nil {
				return
			}
			d.notices, *failure = said, t.note(&b, time.Since(asked))
			select {
			case inbox <- d:
			case <-ctx.Done():
				return
			}
		}
	}()
	return inbox, failure
}

// receiveBulletin reads the next bulletin, and the notices that come before it. They are a number and a map, and it is an array.
func receiveBulletin(in io.Reader, b *bulletin, said *notices) error {
	const kindsOfNotice = 2
	for range kindsOfNotice {
		var message cbor.RawMessage
		if err := rpc.Receive(in, &message); err != nil {
			return err
		}
		if now := (shortfall{}); wire.Unmarshal(message, &now) == nil {
			said.shortfall = now
		} else if wire.Unmarshal(message, &said.governance) != nil {
			return wire.Unmarshal(message, b)
		}
	}
	return rpc.Receive(in, b)
}

// A tempo follows a watch by its sender's clock, so that a slow link is not held against the sender.
type tempo struct {
	room      int64
	begun     bool
	behind    time.Duration // how much longer bulletins have taken to come than to be sent
	late      time.Duration // for how long that has been too much
	pointless time.Duration // since the sender last gave a point
}

// note takes a bulletin that was waited for so long, and says whether the watch should end.
func (t *tempo) note(b *bulletin, waited time.Duration) error {
	// A stream catches up after a lost packet. One that encloses more than its link carries never does.
	const mostBehind, mostLate, leastRoom = 2 * time.Second, 4 * time.Second, 1 << 10
	gap := time.Duration(b.GapMS) * time.Millisecond
	if t.late += waited; t.behind <= mostBehind {
		t.late = 0
	}
	if t.begun {
		t.behind = max(0, t.behind+waited-gap)
	}
	if t.begun, t.pointless = true, t.pointless+gap; b.At != (point{}) || b.Opening && len(b.Offers) > 0 {
		t.pointless = 0
	}
	switch {
	case t.pointless > 2*heartbeat:
		return errNoPoint
	case t.late > mostLate && t.behind > mostBehind && b.seals() > 0 && t.room > leastRoom:
		return errLagging
	}
	return nil
}
