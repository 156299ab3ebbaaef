package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A plan is what one session is to follow.
type plan struct {
	parts   []record.Partition
	losses  []int // the standing's count for each
	relay   []string
	without []sharing.Omission // see watch.Request
	skipped []sharing.Stream   // likewise
	paused  []string           // the networks whose records are taken from nobody
}

func (p plan) equal(q plan) bool {
	return slices.Equal(p.parts, q.parts) && slices.Equal(p.losses, q.losses) && slices.Equal(p.relay, q.relay) && slices.Equal(p.paused, q.paused) &&
		slices.Equal(p.without, q.without) && slices.Equal(p.skipped, q.skipped)
}

// A session is the receiving end of a watch on one of the partner's stores.
type session struct {
	importer *importer
	from     string
	plan     plan
	ctx      context.Context
	stop     context.CancelFunc

	turn       int   // of the gateways
	room       int64 // see watch.Request; it shrinks when a watch falls behind
	slow       int   // watches in a row that the link was too slow for; each doubles the patience with the next
	overflowed bool  // the present watch has offered more than could be queued, so it earns no import point
	mixed      mixed
	foretold   bool // it has said what is coming
}

var (
	errOverdue  = errors.New("another link would be faster")
	errOutdated = errors.New("it leaves out a kind that is no longer declined")
	errRenew    = errors.New("it is to be opened afresh")
)

// run keeps the watch open, and gives up on the partner's store if that, and
// not the link, seems to be at fault.
func (se *session) run() {
	const roomStep = 8
	im, pl := se.importer, se.importer.puller
	for failures := 0; se.ctx.Err() == nil; {
		if stores := len(pl.Peers.Layout().Now.Stores); stores > peers.FewStores {
			// One gateway would take longer than this over all the stores' handshakes.
			const eachStore, longest = 5 * time.Millisecond, time.Second
			pl.Routes.AwaitRest(se.ctx, im.partner, min(time.Duration(stores)*eachStore, longest))
		}
		changed := pl.Routes.Changed()
		im.mu.Lock()
		gateways := im.scheduler.Fast(pl.Routes.Gateways(im.partner))
		im.mu.Unlock()
		if len(gateways) == 0 {
			failures, se.room, se.slow = 0, watch.MostRoom, 0
			host.Pause(se.ctx, time.Hour, changed)
			continue
		}
		start, gateway := time.Now(), gateways[se.turn%len(gateways)]
		err := se.watch(gateway)
		if se.turn++; se.ctx.Err() != nil {
			return
		}
		pl.Log.Debug("watch", "partner", im.partner, "store", se.from, "error", err)
		if errors.Is(err, attest.ErrAltered) {
			pl.Verifier.Fault(im.partner, fmt.Errorf("watching %s through %s: %w", se.from, gateway, err))
		}
		switch failures++; {
		case errors.Is(err, watch.ErrLagging):
			failures, se.room = 0, se.room/roomStep
		case errors.Is(err, errRenew):
			se.room, se.slow, failures = min(se.room*roomStep, watch.MostRoom), 0, 0
			continue
		case errors.Is(err, watch.ErrNoPoint):
			failures = 3
		case errors.Is(err, host.ErrStalled), errors.Is(err, errOverdue):
			se.slow++
		case time.Since(start) > 2*watch.Heartbeat:
			failures = 1
		}
		se.fail(fmt.Errorf("watching %s through %s: %w", se.from, gateway, err), false)
		host.Sleep(se.ctx, min(time.Duration(failures*failures)*50*time.Millisecond, 2*time.Second))
		if failures >= 3 && len(pl.Routes.Gateways(im.partner)) > 0 {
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
	if shun {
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
	const farAway, chokedAfter, crampedFor = 450 * time.Millisecond, 4 * time.Second, 10 * time.Minute
	const doubtFar = 30 * time.Second // a gateway times its round trips only once a backlog crosses
	im, pl := se.importer, se.importer.puller
	from, began := pl.Routes.Endpoint(gateway, im.partner, se.from), time.Now()
	ctx, watchdog := host.NewWatchdog(se.ctx, 6*watch.Heartbeat<<min(se.slow, 2))
	defer watchdog.Stop()
	// A watch whose next bulletin is overdue moves to another link, once one is known to be good.
	patience := 3 * watch.Heartbeat << min(se.slow, 4)
	var overdue *time.Timer
	im.mu.Lock()
	overdue = time.AfterFunc(patience, func() {
		im.mu.Lock()
		defer im.mu.Unlock()
		if im.scheduler.Better(gateway) {
			watchdog.Cancel(errOverdue)
		} else if ctx.Err() == nil {
			overdue.Reset(watch.Heartbeat)
		}
	})
	im.mu.Unlock()
	defer overdue.Stop()
	challenge := attest.NewChallenge()
	req := watch.Request{
		Holding: im.holding(se.plan.parts), Relay: se.plan.relay, Room: se.room,
		Challenge: challenge.Bytes(), Digests: true, Shortfalls: true, Without: se.plan.without, Skipped: se.plan.skipped, Site: pl.Board.State().Site(im.partner),
	}
	stream, err := fetch.CallWatch.Open(ctx, from, req)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	answered := time.Since(began)
	var signer trust.KeyID
	attested, err := challenge.Open(watchdog.Watch(stream), req.Attested(pl.home), func(key trust.KeyID, purpose string, msg, sig []byte) error {
		signer = key
		return pl.Verifier.Signature(ctx, from, im.partner, key, purpose, msg, sig)
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	// A busy store or a lost packet makes an answer late too.
	far := answered > farAway && !pl.Routes.Near(ctx, gateway, im.partner, farAway)
	im.mu.Lock()
	im.far = far
	im.mu.Unlock()
	inbox, failure := watch.Read(ctx, attested, se.room, patience, overdue)
	for first := true; ; first = false {
		d, ok := <-inbox
		if !ok {
			return cmp.Or(context.Cause(ctx), *failure)
		}
		if d.Governance == 0 {
			return rpc.ErrTooOld
		} else if err := pl.Fetcher.CheckRelease(ctx, im.partner); err != nil {
			return err
		}
		if far && time.Since(began) < doubtFar && pl.Routes.Near(ctx, gateway, im.partner, farAway) {
			im.mu.Lock()
			far, im.far = false, false
			im.mu.Unlock()
		}
		im.crowding.note(d.Crowded)
		if first && time.Since(began) > chokedAfter {
			im.mu.Lock()
			im.scheduler.Choked()
			im.mu.Unlock()
		}
		// Storing has a fixed cost, so a busy store that took them one by one would fall ever further behind.
		for range len(inbox) {
			d.Absorb(<-inbox)
		}
		// The watch may time out while many documents cross. They go on, for the next.
		if err := pl.HeedPartner(se.ctx, from, d.Governance); err != nil {
			return err
		}
		if key, _ := pl.Board.State().Key(im.partner, signer); key.Stolen {
			return fmt.Errorf("%w: it is signed by a stolen key", attest.ErrAltered)
		}
		if se.plan.isOutdated(pl.Board.State().Sharing().Declined(pl.home)) {
			return errOutdated
		}
		if err := se.receive(from, d, first); err != nil {
			return err
		}
		if se.room < watch.MostRoom && time.Since(began) > crampedFor {
			return errRenew
		}
	}
}

// MostWants bounds an importer's queue. A watch that offers more is opened again when half of it has been fetched.
const MostWants = threshold.MostWants

// receive stores and queues what has come. The first delivery of a watch replaces the offers of the last, which it repeats.
func (se *session) receive(from rpc.Endpoint, d watch.Delivery, first bool) error {
	im, pl := se.importer, se.importer.puller
	watched := record.SetOf(se.plan.parts)
	for _, span := range append(schedule.Job(d.Wants).Spans(), d.Coming...) {
		if !span.Valid() || !span.Log.Lane.Shared() || !watched[span.Log.Partition] {
			err := fmt.Errorf("%s offers %.120q, which is not what was asked for", se.from, span)
			pl.Verifier.Fault(im.partner, err)
			return err
		}
	}
	if len(d.Blocks) > 0 {
		// Whatever fails here stays lacking, and joins the backlog below.
		_, _ = im.admit(from, d.Blocks, nil, func() {})
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	if err := se.ctx.Err(); err != nil {
		return err
	}
	if first {
		im.scheduler.Queue.Drop(func(w schedule.Want) bool { return watched[w.Span.Log.Partition] && w.Kind == schedule.Records })
		for _, p := range se.plan.parts {
			im.shares[p].debt = debt{}
		}
		for _, p := range im.passages {
			p.allowance.ForgetTurns()
		}
		se.overflowed, se.foretold, se.mixed.spans = false, false, nil
	}
	lacking := se.queue(d.Wants)
	// It is said once in a watch, so it cannot pile up.
	if len(d.Coming) > 0 && !se.foretold {
		se.foretold = true
		for _, span := range pl.Ledger.Lacks(d.Coming...) {
			if debt := &im.shares[span.Log.Partition].debt; span.Log.Origin == im.partner {
				debt.lacking = append(debt.lacking, span)
			}
		}
	}
	if d.At != (watermark.Point{}) {
		im.hearTime(d.At)
	}
	except, unserved := record.SetOf(d.Except), record.SetOf(d.Unserved)
	for _, p := range se.plan.parts {
		sh := &im.shares[p]
		switch sh.unserved = unserved[p]; {
		case sh.unserved:
			sh.untold = fmt.Errorf("watching %s: %w, or waits for a replica that is away to confirm it", se.from, watch.ErrUnserved)
		case d.At == watermark.Point{} && d.Opening:
			sh.told = im.linkTime
		case d.At == watermark.Point{}:
		case except[p]:
			sh.untold = fmt.Errorf("watching %s: %w", se.from, watch.ErrNoPoint)
		default:
			if sh.told, sh.untold, sh.tries = im.linkTime, nil, 0; !se.overflowed {
				sh.debt.newest = goal{d.At, sh.debt.lacking}
			}
		}
	}
	if d.At != (watermark.Point{}) || len(d.Blocks) > 0 {
		im.advance(se.plan.parts)
	}
	if lacking || im.awaitsPoint {
		im.summarise()
		im.wake.Raise()
	}
	if se.overflowed && im.scheduler.Len() < MostWants/2 || !d.Opening && se.mixed.due(pl.Board.State().Sharing(), pl.home) {
		return errRenew
	}
	return nil
}

// queue adds what is lacking of some offers to the backlog, and reports whether anything was. The caller holds im.mu.
func (se *session) queue(offers []schedule.Want) (lacking bool) {
	// A network's own records and those that it gets directly are taken from
	// a third party only if they stay lacking, or their own link is slow (detour.go).
	const detour = 15 * time.Second
	// Until it has fetched its own, a network that was rolled back cannot know.
	const homeDetour = 3 * time.Second
	im, pl, now := se.importer, se.importer.puller, time.Now()
	for _, offer := range offers {
		for _, span := range im.divide(pl.Ledger.Lacks(offer.Span)) {
			if im.scheduler.Len()+len(se.mixed.spans) >= MostWants {
				se.overflowed = true
				return true
			}
			w := offer.Part(span)
			w.From, w.After, lacking = se.from, now, true
			// What was saved while the link was briefly down comes in one offer with the history before it.
			if w.Old && im.afterSummary(span) {
				w.Old, w.News = false, w.Bytes <= watch.LightBytes
			}
			switch origin := span.Log.Origin; {
			case origin == im.partner:
				d := &im.shares[span.Log.Partition].debt
				d.lacking = append(d.lacking, span)
			case slices.Contains(se.plan.paused, origin):
				continue
			case slices.Contains(se.plan.relay, origin) && len(pl.Routes.Gateways(origin)) == 0:
			case origin == pl.home:
				w.After, w.News = now.Add(homeDetour), false
			case pl.Board.State().EverMember(origin):
				w.After, w.News, im.detoured[origin] = now.Add(detour), false, true
			default:
				continue
			}
			if span.Log.Origin != im.partner || !se.mixed.awaits(pl.Board.State().Sharing(), pl.home, span) {
				im.scheduler.Put(w)
			}
		}
	}
	return lacking
}
