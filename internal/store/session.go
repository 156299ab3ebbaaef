package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"entente/internal/block"
	"entente/internal/charter"
	"entente/internal/federation/attest"
	"entente/internal/federation/schedule"
	"entente/internal/host"
	"entente/internal/ledger"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/trust"
)

// A plan is what one session is to follow.
type plan struct {
	parts  []record.Partition
	losses []int // the standing's count for each
	relay  []string
}

func (p plan) equal(q plan) bool {
	return slices.Equal(p.parts, q.parts) && slices.Equal(p.losses, q.losses) && slices.Equal(p.relay, q.relay)
}

// A session is the receiving end of a watch on one of the partner's stores.
type session struct {
	importer *importer
	from     string
	plan     plan
	ctx      context.Context
	stop     context.CancelFunc

	lags       int  // watches in a row that fell behind
	overflowed bool // the present watch has offered more than could be queued, so it earns no import point
}

var (
	errNoPoint  = errors.New("it cannot reach a majority of its replicas")
	errLagging  = errors.New("its news comes too slowly")
	errOverflow = errors.New("there is room for the offers that were left out")
)

// run keeps the watch open, and gives up on the partner's store if that, and
// not the link, seems to be at fault.
func (se *session) run() {
	im, s := se.importer, se.importer.store
	for failures := 0; se.ctx.Err() == nil; {
		changed := s.Routes.Changed()
		im.mu.Lock()
		gateways := im.scheduler.Fast(s.Routes.Gateways(im.partner))
		turn := s.index(s.layout()) + im.letDowns
		im.mu.Unlock()
		if len(gateways) == 0 {
			failures, se.lags = 0, 0
			pause(se.ctx, time.Hour, changed)
			continue
		}
		start, gateway := time.Now(), gateways[turn%len(gateways)]
		err := se.watch(gateway)
		if se.ctx.Err() != nil {
			return
		}
		s.Log.Debug("watch", "partner", im.partner, "store", se.from, "error", err)
		if errors.Is(err, attest.ErrAltered) {
			s.notePartnerFault(im.partner, fmt.Errorf("watching %s through %s: %w", se.from, gateway, err))
		}
		switch failures++; {
		case errors.Is(err, errLagging):
			failures, se.lags = 0, se.lags+1
		case errors.Is(err, errNoPoint):
			failures = 3
		case errors.Is(err, errStalled):
			se.lags++
		case time.Since(start) > 2*heartbeat:
			failures = 1
		}
		se.fail(fmt.Errorf("watching %s through %s: %w", se.from, gateway, err), false)
		host.Sleep(se.ctx, min(time.Duration(failures*failures)*50*time.Millisecond, 2*time.Second))
		if failures >= 3 && len(s.Routes.Gateways(im.partner)) > 0 {
			se.fail(nil, true)
		}
	}
}

// fail notes why the session's partitions get no news, if given, and may shun its store.
func (se *session) fail(why error, shun bool) {
	im := se.importer
	im.mu.Lock()
	defer im.mu.Unlock()
	if se.ctx.Err() != nil {
		return
	}
	if !shun {
		im.letDowns++
	}
	for _, p := range se.plan.parts {
		if sh := &im.shares[p]; shun {
			sh.shun()
		} else {
			sh.untold = why
		}
	}
}

func (se *session) watch(gateway string) error {
	const mostLags = 6
	im, s := se.importer, se.importer.store
	from, began := s.Routes.Endpoint(gateway, im.partner, se.from), time.Now()
	ctx, watchdog := newWatchdog(se.ctx, 6*heartbeat<<min(se.lags, 1))
	defer watchdog.stop()
	// A watch that falls behind is opened again: on another link if that is good, and to enclose less.
	lags := min(se.lags, mostLags)
	patience := 3 * heartbeat << lags
	overdue := time.AfterFunc(patience, func() {
		im.mu.Lock()
		defer im.mu.Unlock()
		if im.scheduler.Better(gateway) {
			watchdog.cancel(errLagging)
		}
	})
	defer overdue.Stop()
	challenge := attest.NewChallenge()
	req := watchRequest{s.holding(se.plan.parts, isShared), se.plan.relay, mostEnclosed >> (2 * lags), challenge.Bytes()}
	stream, err := callWatch.Open(ctx, from, req)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	var signer trust.KeyID
	attested, err := challenge.Open(watchdog.watch(stream), req.attested(s.home), func(key trust.KeyID, purpose string, msg, sig []byte) error {
		signer = key
		return s.verifyPartner(ctx, from, im.partner, key, purpose, msg, sig)
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	in, err := zstd.NewReader(attested, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(watchWindow), zstd.WithDecoderLowmem(true))
	if err != nil {
		return err
	}
	inbox, failure := readBulletins(ctx, in, patience, overdue)
	for first := true; ; first = false {
		d, ok := <-inbox
		if !ok {
			return cmp.Or(context.Cause(ctx), *failure)
		}
		if first && time.Since(began) > 2*heartbeat {
			im.mu.Lock()
			im.scheduler.Choked()
			im.mu.Unlock()
		}
		// Storing has a fixed cost, so a busy store that took them one by one would fall ever further behind.
		for range len(inbox) {
			d.absorb(<-inbox)
		}
		if key, _ := s.Board.State().Key(im.partner, signer); key.Stolen {
			return fmt.Errorf("%w: it is signed by a stolen key", attest.ErrAltered)
		}
		if err := se.receive(from, d, first); err != nil {
			return err
		}
	}
}

// verifyPartner checks a signature by one of a partner's stores, whose key may have been certified during the cut.
func (s *Store) verifyPartner(ctx context.Context, from rpc.Endpoint, partner string, key trust.KeyID, purpose string, msg, sig []byte) error {
	if _, known := s.Board.State().Key(partner, key); !known {
		if err := s.Board.SyncWith(ctx, from); err != nil {
			return fmt.Errorf("%w: %w", charter.ErrUnknownKey, err)
		}
	}
	if err := s.Board.State().Verify(partner, key, purpose, msg, sig); err != nil {
		return fmt.Errorf("%w: %w", attest.ErrAltered, err)
	}
	return nil
}

// A delivery is one bulletin or several, ready to be acted on.
type delivery struct {
	blocks []block.Block
	wants  []schedule.Want // for the blocks too, in case they cannot be stored
	at     point
	except []record.Partition
}

// open unpacks a bulletin.
func (b *bulletin) open() (delivery, error) {
	// Up to these sizes a span is news: one that was written since the watch began, and any other.
	const freshBytes, lightBytes = 256 << 10, 64 << 10
	tied, err := b.Bundle.Untie()
	d := delivery{blocks: append(b.Blocks, tied...), at: b.At, except: b.Except}
	for i, span := range b.Offers {
		w := schedule.Want{Span: span, Bytes: usualBytes(span)}
		if i < len(b.Sizes) {
			w.Bytes = int64(b.Sizes[i]) * sizeUnit
		}
		w.News = !b.Opening && w.Bytes <= freshBytes || span.Len() < ledger.SmallBlock && w.Bytes <= lightBytes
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
	if next.at != (point{}) {
		d.at, d.except = next.at, next.except
	}
}

// readBulletins reads a little ahead, and runs overdue while it waits for the link.
// It ends when enclosed blocks have put the stream more than patience behind its
// sender. The error is set before the channel closes.
func readBulletins(ctx context.Context, in *zstd.Decoder, patience time.Duration, overdue *time.Timer) (<-chan delivery, *error) {
	const ahead = 8
	inbox, failure := make(chan delivery, ahead), new(error)
	go func() {
		defer close(inbox)
		defer in.Close()
		var behind, pointless time.Duration
		for asked, first := time.Now(), true; ; asked, first = time.Now(), false {
			var b bulletin
			if *failure = rpc.Receive(in, &b); *failure != nil {
				return
			}
			overdue.Stop()
			gap := time.Duration(b.GapMS) * time.Millisecond
			if !first {
				behind = max(0, behind+time.Since(asked)-gap)
			}
			if pointless += gap; b.At != (point{}) || b.Opening && len(b.Offers) > 0 {
				pointless = 0
			}
			d, err := b.open()
			if *failure = err; err != nil {
				return
			}
			select {
			case inbox <- d:
			case <-ctx.Done():
				return
			}
			if pointless > 2*heartbeat {
				*failure = errNoPoint
				return
			} else if behind > patience && len(d.blocks) > 0 {
				*failure = errLagging
				return
			}
			overdue.Reset(patience)
		}
	}()
	return inbox, failure
}

// mostWants bounds an importer's queue. A watch that offers more is opened again when half of it has been fetched.
const mostWants = 1 << 20

// receive stores and queues what has come. The first delivery of a watch replaces the offers of the last, which it repeats.
func (se *session) receive(from rpc.Endpoint, d delivery, first bool) error {
	im, s := se.importer, se.importer.store
	watched := setOf(se.plan.parts)
	for _, w := range d.wants {
		if !w.Span.Valid() || !isShared(w.Span.Log) || !watched[w.Span.Log.Partition] {
			err := fmt.Errorf("%s offers %.120q, which is not what was asked for", se.from, w.Span)
			s.notePartnerFault(im.partner, err)
			return err
		}
	}
	if len(d.blocks) > 0 {
		// Whatever fails here stays lacking, and joins the backlog below.
		_ = s.admit(im.partner, from, d.blocks, func() {})
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	if err := se.ctx.Err(); err != nil {
		return err
	}
	if first {
		im.scheduler.Queue.Drop(func(w schedule.Want) bool { return watched[w.Span.Log.Partition] })
		for _, p := range se.plan.parts {
			im.shares[p].debt = debt{}
		}
		se.overflowed = false
	}
	if se.queue(d.wants) {
		im.wake.Raise()
	}
	except := setOf(d.except)
	for _, p := range se.plan.parts {
		switch sh := &im.shares[p]; {
		case d.at == point{}:
		case except[p]:
			sh.untold = fmt.Errorf("watching %s: %w", se.from, errNoPoint)
		default:
			if sh.told, sh.untold = im.linkTime, nil; !se.overflowed {
				sh.debt.newest = goal{d.at, sh.debt.lacking}
			}
		}
	}
	if d.at != (point{}) || len(d.blocks) > 0 {
		im.advance(se.plan.parts)
	}
	if se.overflowed && im.scheduler.Len() < mostWants/2 {
		return errOverflow
	}
	return nil
}

// queue adds what is lacking of some offers to the backlog, and reports whether anything was. The caller holds im.mu.
func (se *session) queue(offers []schedule.Want) (lacking bool) {
	// A network's own records and those that it gets directly are taken from
	// a third party only if they stay lacking.
	const detour = 15 * time.Second
	im, s, now := se.importer, se.importer.store, time.Now()
	for _, offer := range offers {
		for _, span := range s.ledger.Lacks(offer.Span) {
			if im.scheduler.Len() >= mostWants {
				se.overflowed = true
				return true
			}
			w := offer.Part(span)
			w.From, w.After, lacking = se.from, now, true
			switch origin := span.Log.Origin; {
			case origin == im.partner:
				d := &im.shares[span.Log.Partition].debt
				d.lacking = append(d.lacking, span)
			case slices.Contains(se.plan.relay, origin):
			case s.member(origin):
				w.After, w.News = now.Add(detour), false
			default:
				continue
			}
			im.scheduler.Put(w)
		}
	}
	return lacking
}

// member reports whether a network is this one, or is or was bound with it by a treaty.
func (s *Store) member(network string) bool {
	return network == s.home || slices.Contains(s.Board.State().Others(), network)
}
