package writes

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

const (
	outboxBytes = 256 << 20 // waiting for one writer
	crowdSize   = 3         // writes under way at once
	crowdLife   = 250 * time.Millisecond
	fullCall    = 256 // records; a call this large gains little by waiting for more
	// wholeCall is so many records that each of a writer's logs gets several. A replica pays about as much for each log as for three records.
	wholeCall = 4096
)

var errPassedOver = fmt.Errorf("%w: the writer is far slower than the others", rpc.ErrUnavailable)

// An outbox gathers the records that wait for one writer into few calls.
type outbox struct {
	router *Router
	to     *peers.Peer
	brief  bool // it is for saves of so few records that someone is waiting on each
	onward bool // its store is not their writer, and sends them on

	mu      sync.Mutex
	queue   []*pending
	size    int
	records int
	senders int
	beat    beat

	underWay  int       // writes, in the queue or in calls
	crowded   time.Time // when they last were a crowd
	lingering bool      // a sender is about to take the queue
}

// A pending write is one caller's rows for one writer.
type pending struct {
	rows      []*Row
	size      int
	queued    time.Time
	done      chan writeOutcome
	forwarded bool // by another store, which alone can take it elsewhere
	abandoned atomic.Bool
}

func newPending(rows []*Row) *pending {
	w := &pending{rows: rows, done: make(chan writeOutcome, 1)}
	for _, row := range rows {
		w.size += column.Size(&row.Record)
	}
	return w
}

// end gives the write its outcome, unless it has one.
func (w *pending) end(outcome writeOutcome) {
	select {
	case w.done <- outcome:
	default:
	}
}

func (w *pending) quit(why error) {
	w.abandoned.Store(true)
	w.end(writeOutcome{err: fmt.Errorf("%w: %w", rpc.ErrUnavailable, why)})
}

// deliver has some rows written, and returns the partitions that failed.
func (o *outbox) deliver(ctx context.Context, rows []*Row, giveUp peers.GiveUp) ([]record.Partition, error) {
	w := newPending(Clone(rows)) // a writer that has been given up on may still change its rows
	if err := o.send(w); err != nil {
		return writeOutcome{err: err}.among(rows)
	}
	outcome := o.await(ctx, w, giveUp)
	for i, row := range rows {
		if !outcome.fails(row.Partition) {
			row.Stamp, row.Flags = w.rows[i].Stamp, w.rows[i].Flags
		}
	}
	return outcome.among(rows)
}

// await waits for a write's outcome, until giveUp says not to.
func (o *outbox) await(ctx context.Context, w *pending, giveUp peers.GiveUp) writeOutcome {
	if watch := o.to.WatchBulk; !o.to.Self() {
		if o.brief {
			watch = o.to.Watch
		}
		defer o.to.Unwatch(watch(giveUp, w.quit))
	}
	select {
	case outcome := <-w.done:
		return outcome
	case <-ctx.Done():
		w.quit(context.Cause(ctx))
		return <-w.done
	}
}

// A writeOutcome is that of a whole call, which many writes may share.
type writeOutcome struct {
	failed []record.Partition // nil for all
	err    error              // nil if none failed
}

func (o writeOutcome) fails(p record.Partition) bool {
	return o.err != nil && (o.failed == nil || slices.Contains(o.failed, p))
}

// among returns the partitions that failed of those of some rows, and why the call did.
func (o writeOutcome) among(rows []*Row) ([]record.Partition, error) {
	if o.err == nil {
		return nil, nil
	}
	return slices.DeleteFunc(Partitions(ByPartition(rows)), func(p record.Partition) bool { return !o.fails(p) }), o.err
}

func (o *outbox) send(w *pending) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if int64(o.size) > o.router.Budget.Scale(outboxBytes) {
		return fmt.Errorf("%w: too many writes are waiting for %s", rpc.ErrOverloaded, o.to.Name)
	}
	w.queued = time.Now()
	o.queue, o.size, o.records = append(o.queue, w), o.size+w.size, o.records+len(w.rows)
	if o.underWay++; o.underWay >= crowdSize {
		o.crowded = time.Now()
	}
	if o.senders < o.pace().inFlight && (!o.lingering || o.records >= fullCall) {
		o.senders++
		host.Go(o.drain)
	}
	return nil
}

func (o *outbox) drain() {
	for done := 0; o.gather(done); {
		o.rest()
		writes, n := o.take(o.pace())
		if done = len(writes); done == 0 {
			continue
		}
		rows := make([]*Row, 0, n)
		for _, w := range writes {
			rows = append(rows, w.rows...)
		}
		timed := func(bool) {}
		if !o.brief && !o.onward { // they would make a writer with many uploads seem slow beside one with none
			timed = o.to.TimeWrite()
		}
		outcome := o.call(rows)
		timed(outcome.err == nil)
		for _, w := range writes {
			w.end(outcome)
		}
	}
}

// gather strikes off the writes that a sender has done, and waits until its next
// call is due. It returns false to end the sender.
func (o *outbox) gather(done int) bool {
	o.mu.Lock()
	o.underWay -= done
	full := o.records >= fullCall
	if len(o.queue) == 0 || o.lingering && !full {
		o.senders--
		o.mu.Unlock()
		return false
	}
	wait := o.linger() - time.Since(o.queue[0].queued)
	if full || wait <= 0 || time.Since(o.crowded) > crowdLife {
		o.mu.Unlock()
		return true
	}
	o.lingering = true
	o.mu.Unlock()
	time.Sleep(wait)
	o.mu.Lock()
	o.lingering = false
	o.mu.Unlock()
	return true
}

// rest waits for the next beat of a rush, unless a whole call is waiting.
func (o *outbox) rest() {
	for {
		o.mu.Lock()
		wait, full := o.beat.wait(o.pace()), o.size >= writeBytes
		o.mu.Unlock()
		if wait <= 0 || full || !host.Sleep(o.router.Peers.Context, wait) {
			return
		}
	}
}

// take returns the next call's writes.
func (o *outbox) take(p pace) (writes []*pending, records int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for size := 0; len(o.queue) > 0 && size < writeBytes; {
		w := o.queue[0]
		o.queue[0], o.queue, o.size = nil, o.queue[1:], o.size-w.size
		if o.records -= len(w.rows); w.abandoned.Load() {
			o.underWay--
		} else {
			writes, records, size = append(writes, w), records+len(w.rows), size+w.size
		}
	}
	o.beat.add(p, records)
	return writes, records
}

// withdraw gives back the writes that have not been sent and could go elsewhere.
func (o *outbox) withdraw(movable func(*pending) bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue = slices.DeleteFunc(o.queue, func(w *pending) bool {
		moves := movable(w)
		if moves {
			o.size, o.records, o.underWay = o.size-w.size, o.records-len(w.rows), o.underWay-1
			w.end(writeOutcome{err: errPassedOver})
		}
		return moves
	})
}

// linger is how long a call waits for more of a crowd. The writes that one round of time has
// stamped come together, and every store's rounds keep one beat, so it need not be long.
func (o *outbox) linger() time.Duration {
	switch {
	case o.to.Self():
		return 4 * time.Millisecond
	case len(o.router.Peers.Layout().Now.Stores) > peers.FewStores:
		return 0 // they have few writers in common
	default:
		return time.Millisecond
	}
}
