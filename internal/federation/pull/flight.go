package pull

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// streamsPerLink is enough to hide round trips and ride out loss, yet leaves
// new reports a fair share of the link. The stores of a network divide it.
const streamsPerLink = 6

// dispatch does what the scheduler says.
func (im *importer) dispatch(ctx context.Context) {
	for {
		wake := im.wake.Wait()
		im.step(ctx)
		if !host.Pause(ctx, time.Hour, wake) {
			return
		}
	}
}

func (im *importer) step(ctx context.Context) {
	pl := im.puller
	gateways, l := pl.Routes.Gateways(im.partner), pl.Peers.Layout()
	im.mu.Lock()
	defer im.mu.Unlock()
	await, idle := im.awaitSummary()
	streams := max(2, streamsPerLink*len(gateways)/max(1, len(l.Now.Stores)-idle))
	first := l.Index(pl.name) * streams % max(1, len(gateways))
	limits := schedule.Limits{Links: slices.Concat(gateways[first:], gateways[:first]), Streams: streams, Records: fetch.LargestJob}
	limits.AwaitSummary = await
	im.allowForTables(&limits)
	start, recall := im.scheduler.Step(time.Now(), limits, im.claim)
	for _, f := range start {
		ctx, stop := context.WithCancel(ctx)
		im.flights[f] = stop
		switch f.Job[0].Kind {
		case schedule.Records:
			im.tasks.Go(func() { im.fly(ctx, f) })
		case schedule.TablePart:
			im.tasks.Go(func() { im.flyTable(ctx, f) })
		default:
			im.tasks.Go(func() { im.flySummaryRequests(ctx, f) })
		}
	}
	im.recall(recall)
}

// claim is a schedule.Claim. The caller holds im.mu.
func (im *importer) claim(span frontier.Span, overdue bool) ([]frontier.Span, bool) {
	pl := im.puller
	shut := pl.Verifier.AccountOpen(span.Log.Origin)
	if shut != nil && !errors.Is(shut, quota.ErrFull) || pl.Budget.Room() != nil {
		return nil, false
	}
	spans, ok := pl.Fetcher.Claims.Claim(span, pl.Ledger)
	if ok && shut != nil {
		return im.unskimmed(spans), true
	} else if ok || !overdue && !im.overtakes(span.Log.Origin) {
		return spans, ok
	}
	if im.flying(span, 0) {
		return nil, false
	}
	return pl.Ledger.Lacks(span), true
}

// flying reports whether some of a span is in a flight that has brought at least so many bytes. The caller holds im.mu.
func (im *importer) flying(span frontier.Span, bytes int64) bool {
	for f := range im.flights {
		if f.Bytes() >= bytes && slices.ContainsFunc(f.Job, func(w schedule.Want) bool { return w.Span.Overlaps(span) }) {
			return true
		}
	}
	return false
}

func (im *importer) recall(flights []*schedule.Flight) {
	for _, f := range flights {
		im.flights[f]()
	}
}

// fly fetches a job. Its blocks are checked and stored while the link moves on.
func (im *importer) fly(ctx context.Context, f *schedule.Flight) {
	pl, spans := im.puller, f.Job.Spans()
	from := pl.Routes.Endpoint(f.Link, im.partner, f.Job[0].From)
	call := fetch.Call
	if f.Urgent() {
		call = fetch.CallUrgent
	}
	if f.Light {
		ctx = route.Lightly(ctx)
	}
	var storing sync.WaitGroup
	var mu sync.Mutex
	var unstored error
	var deferred []deferral
	table := im.table()
	if slices.ContainsFunc(spans, func(span frontier.Span) bool { return pl.isFull(span.Log.Origin) }) {
		table = nil // restoring a recoded block would take memory for its names
	}
	err := pl.Fetcher.BlocksBy(ctx, call, from, spans, table, f.Received, func(blocks []block.Block) error {
		const overhead = 256 << 10
		size := int64(overhead)
		for _, b := range blocks {
			size = min(size+int64(len(b.Body)), pl.importRoom())
		}
		if err := im.room.Acquire(pl.ctx, size); err != nil {
			return err
		}
		storing.Go(func() {
			blocks, unrestored := im.restore(table, blocks)
			later, err := im.admit(from, blocks, f.Job, func() { im.room.Release(size) })
			mu.Lock()
			defer mu.Unlock()
			unstored, deferred = errors.Join(unstored, err, unrestored), append(deferred, later...)
		})
		return nil
	})
	recalled := ctx.Err() != nil
	im.land(f, err, recalled)

	storing.Wait()
	pl.Fetcher.Claims.Release(spans)
	im.mu.Lock()
	im.blame(table, errors.Join(err, unstored))
	im.putBack(f, im.putOff(f.Job, deferred), err, unstored, recalled)
	im.flights[f]()
	delete(im.flights, f)
	im.advance(frontier.Partitions(spans))
	idle := len(im.flights) == 0
	im.mu.Unlock()
	if idle {
		pl.SpreadNews()
	}
	im.wake.Raise()
}

// land frees a flight's stream, though what it brought may not be stored yet.
func (im *importer) land(f *schedule.Flight, err error, recalled bool) {
	if err != nil && !recalled {
		im.puller.Log.Debug("fetch", "partner", im.partner, "gateway", f.Link, "error", err)
	}
	im.mu.Lock()
	im.scheduler.Land(time.Now(), f, err != nil && !errors.Is(err, rpc.ErrRefused))
	im.mu.Unlock()
	im.wake.Raise()
}

// putBack queues what a flight has left lacking. What the partner spoilt, or this network could
// not store, waits longer each time; what a broken link lost does not. The caller holds im.mu.
func (im *importer) putBack(f *schedule.Flight, job schedule.Job, unfetched, unstored error, recalled bool) {
	const mostRefusals, mostMishaps = 10, 5 // after which the wait stops doubling
	const fruitless = 3                     // fetches that bring nothing, after which it is not the link's doing
	pl, bad, empty := im.puller, errors.Is(unstored, verify.ErrBadBlock), !recalled && f.Bytes() == 0
	why := errors.Join(unstored, unfetched)
	if why == nil {
		why = fetch.ErrWithheld
	}
	for _, whole := range job {
		for _, span := range im.divide(pl.Ledger.Lacks(whole.Span)) {
			w := whole.Part(span)
			if empty {
				w.Mishaps++
			}
			switch w.After = time.Now(); {
			case bad || empty && w.Mishaps > fruitless || errors.Is(why, fetch.ErrWithheld) || errors.Is(unfetched, rpc.ErrRefused):
				if w.Refusals++; bad && pl.Verifier.Forked(span.Log) {
					w.Refusals = mostRefusals // a signature does not get better
				}
				w.After = w.After.Add(250 * time.Millisecond << min(w.Refusals, mostRefusals))
			case unstored != nil:
				w.After = w.After.Add(time.Second << min(w.Mishaps, mostMishaps))
				w.Mishaps++
			}
			if !im.wants(w) {
				continue
			}
			im.scheduler.Put(w)
			if w.After.After(time.Now()) {
				im.setBack(span, fmt.Errorf("fetching from %s through %s: %w", w.From, f.Link, why))
			}
		}
	}
}
