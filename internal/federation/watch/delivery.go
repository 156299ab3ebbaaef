package watch

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// The reasons for which a watcher ends a watch.
var (
	// ErrNoPoint means that another of the partner's stores should be tried.
	ErrNoPoint = errors.New("it cannot reach a majority of its replicas")
	// ErrLagging means that the next watch should ask for less Room.
	ErrLagging = errors.New("its news comes too slowly")
)

// A Delivery is one bulletin or several, ready to be acted on.
type Delivery struct {
	Blocks  []block.Block
	Wants   []schedule.Want // for the blocks too, in case they cannot be stored
	Coming  []frontier.Span
	At      watermark.Point
	Except  []record.Partition
	Opening bool // it has some of the first offers, which come before any point
	notices
}

// notices is what a watch has said between its bulletins. Each stands until the next of its kind.
type notices struct {
	Governance uint64 // the digest of the sender's documents, which only a release that is too old leaves out
	shortfall
}

// Up to these sizes a span is news: one that was written since the watch began, and any other.
const (
	freshBytes = 256 << 10
	LightBytes = 64 << 10
)

// Open unpacks a bulletin.
func (b *Bulletin) Open() (Delivery, error) {
	tied, err := b.Bundle.Untie()
	d := Delivery{Blocks: append(b.Blocks, tied...), Coming: b.Coming, At: b.At, Except: b.Except, Opening: b.Opening && len(b.Offers) > 0}
	for i, span := range b.Offers {
		w := schedule.Want{Span: span, Bytes: schedule.UsualBytes(span), Old: b.Opening}
		if i < len(b.Sizes) {
			w.Bytes = int64(b.Sizes[i]) * sizeUnit
		}
		w.News = !b.Opening && w.Bytes <= freshBytes || span.Len() < logstore.SmallBlock && w.Bytes <= LightBytes
		d.Wants = append(d.Wants, w)
	}
	for _, block := range d.Blocks {
		d.Wants = append(d.Wants, schedule.Want{Span: block.Span, Bytes: int64(len(block.Body)), News: true})
	}
	return d, err
}

// Absorb adds the delivery that came next.
func (d *Delivery) Absorb(next Delivery) {
	d.Blocks, d.Wants = append(d.Blocks, next.Blocks...), append(d.Wants, next.Wants...)
	d.Coming, d.notices = append(d.Coming, next.Coming...), next.notices
	if next.At != (watermark.Point{}) {
		d.At, d.Except = next.At, next.Except
	}
}

// Read reads a little ahead, and runs overdue while it waits for the link. The error is set before the channel closes.
func Read(ctx context.Context, stream io.Reader, room int64, patience time.Duration, overdue *time.Timer) (<-chan Delivery, *error) {
	const ahead = 8
	inbox, failure := make(chan Delivery, ahead), new(error)
	go func() {
		defer close(inbox)
		in, err := zstd.NewReader(stream, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window), zstd.WithDecoderLowmem(true))
		if *failure = err; err != nil {
			return
		}
		defer in.Close()
		var said notices
		for t := (tempo{room: room}); *failure == nil; overdue.Reset(patience) {
			var b Bulletin
			asked := time.Now()
			if *failure = receiveBulletin(in, &b, &said); *failure != nil {
				return
			}
			overdue.Stop()
			d, err := b.Open()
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
func receiveBulletin(in io.Reader, b *Bulletin, said *notices) error {
	const kindsOfNotice = 2
	for range kindsOfNotice {
		var message cbor.RawMessage
		if err := rpc.Receive(in, &message); err != nil {
			return err
		}
		if now := (shortfall{}); wire.Unmarshal(message, &now) == nil {
			said.shortfall = now
		} else if wire.Unmarshal(message, &said.Governance) != nil {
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
func (t *tempo) note(b *Bulletin, waited time.Duration) error {
	// A stream catches up after a lost packet. One that encloses more than its link carries never does.
	const mostBehind, mostLate, leastRoom = 2 * time.Second, 4 * time.Second, 1 << 10
	gap := time.Duration(b.GapMS) * time.Millisecond
	if t.late += waited; t.behind <= mostBehind {
		t.late = 0
	}
	if t.begun {
		t.behind = max(0, t.behind+waited-gap)
	}
	if t.begun, t.pointless = true, t.pointless+gap; b.At != (watermark.Point{}) || b.Opening && len(b.Offers) > 0 {
		t.pointless = 0
	}
	switch {
	case t.pointless > 2*Heartbeat:
		return ErrNoPoint
	case t.late > mostLate && t.behind > mostBehind && b.seals() > 0 && t.room > leastRoom:
		return ErrLagging
	}
	return nil
}
