package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

const (
	outboxBytes = 256 << 20 // waiting for one writer
	crowdSize   = 3         // errands under way at once
	crowdLife   = 250 * time.Millisecond
	fullCall    = 256 // records; a call this large gains little by waiting for more
)

var errPassedOver = fmt.Errorf("%w: the writer is far slower than the others", rpc.ErrUnavailable)

// An outbox gathers the records that wait for one writer into few calls.
type outbox struct {
	brief bool

	mu      sync.Mutex
	queue   []*errand
	size    int
	records int
	senders int
	beat    beat

	underWay  int       // errands, in the queue or in calls
	crowded   time.Time // when they last were a crowd
	lingering bool      // a sender is about to take the queue
}

// An errand is one caller's records for one writer.
type errand struct {
	records   []record.Record
	parts     []record.Partition // of each record
	size      int
	queued    time.Time
	done      chan writeOutcome
	movable   bool // its partitions have other writers
	abandoned atomic.Bool
}

// end gives the errand its outcome, unless it has one.
func (e *errand) end(outcome writeOutcome) {
	select {
	case e.done <- outcome:
	default:
	}
}

func (e *errand) quit(why error) {
	e.abandoned.Store(true)
	e.end(writeOutcome{err: fmt.Errorf("%w: %w", rpc.ErrUnavailable, why)})
}

// await waits for the errand's outcome from a writer, until giveUp says not to.
func (e *errand) await(ctx context.Context, writer *peer, giveUp peers.GiveUp) writeOutcome {
	if !writer.Self() {
		defer writer.Unwatch(writer.Watch(giveUp, e.quit))
	}
	select {
	case outcome := <-e.done:
		return outcome
	case <-ctx.Done():
		e.quit(context.Cause(ctx))
		return <-e.done
	}
}

// A writeOutcome is that of a whole call, which many errands may share.
type writeOutcome struct {
	failed *partitionSet // nil for all
	err    error         // nil if none failed
}

// among returns those of some partitions that failed, and why the call did.
func (o writeOutcome) among(parts []record.Partition) ([]record.Partition, error) {
	if o.err == nil {
		return nil, nil
	}
	mine := setOf(parts)
	return partitionsWhere(func(p record.Partition) bool { return mine[p] && (o.failed == nil || o.failed[p]) }), o.err
}

func (o *outbox) send(to *peer, e *errand) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if int64(o.size) > to.store.Budget.Scale(outboxBytes) {
		return fmt.Errorf("%w: too many writes are waiting for %s", rpc.ErrOverloaded, to.Name)
	}
	e.queued = time.Now()
	o.queue, o.size, o.records = append(o.queue, e), o.size+e.size, o.records+len(e.records)
	if o.underWay++; o.underWay >= crowdSize {
		o.crowded = time.Now()
	}
	if o.senders < o.pace(to).inFlight && (!o.lingering || o.records >= fullCall) {
		o.senders++
		go o.drain(to)
	}
	return nil
}

func (o *outbox) drain(to *peer) {
	host.GrowStack()
	for done := 0; o.gather(to, done); {
		o.rest(to)
		errands, n := o.take(o.pace(to))
		if done = len(errands); done == 0 {
			continue
		}
		records, parts := errands[0].records, errands[0].parts
		if len(errands) > 1 {
			records, parts = make([]record.Record, 0, n), make([]record.Partition, 0, n)
			for _, e := range errands {
				records, parts = append(records, e.records...), append(parts, e.parts...)
			}
		}
		timed := func(bool) {}
		if !o.brief { // they would make a writer with many uploads seem slow beside one with none
			timed = to.TimeWrite()
		}
		left, err := to.write(records, parts, o.brief)
		timed(err == nil)
		outcome := writeOutcome{err: err}
		if err != nil {
			outcome.failed = new(setOf(left))
		}
		for _, e := range errands {
			e.end(outcome)
		}
	}
}

// gather strikes off the errands that a sender has done, and waits until its next
// call is due. It returns false to end the sender.
func (o *outbox) gather(to *peer, done int) bool {
	o.mu.Lock()
	o.underWay -= done
	full := o.records >= fullCall
	if len(o.queue) == 0 || o.lingering && !full {
		o.senders--
		o.mu.Unlock()
		return false
	}
	wait := to.linger() - time.Since(o.queue[0].queued)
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
func (o *outbox) rest(to *peer) {
	for {
		o.mu.Lock()
		wait, full := o.beat.wait(o.pace(to)), o.size >= writeBytes
		o.mu.Unlock()
		if wait <= 0 || full || !host.Sleep(to.store.ctx, wait) {
			return
		}
	}
}

// take returns the next call's errands.
func (o *outbox) take(p pace) (errands []*errand, records int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for size := 0; len(o.queue) > 0 && size < writeBytes; {
		e := o.queue[0]
		o.queue[0], o.queue, o.size = nil, o.queue[1:], o.size-e.size
		if o.records -= len(e.records); e.abandoned.Load() {
			o.underWay--
		} else {
			errands, records, size = append(errands, e), records+len(e.records), size+e.size
		}
	}
	o.beat.add(p, records)
	return errands, records
}

// withdraw gives back the errands that have not been sent and could go elsewhere.
func (o *outbox) withdraw() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue = slices.DeleteFunc(o.queue, func(e *errand) bool {
		if e.movable {
			o.size, o.records, o.underWay = o.size-e.size, o.records-len(e.records), o.underWay-1
			e.end(writeOutcome{err: errPassedOver})
		}
		return e.movable
	})
}

// linger is how long a call waits for more of a crowd. The writes that one round of time has
// stamped come together, and every store's rounds keep one beat, so it need not be long.
func (p *peer) linger() time.Duration {
	switch {
	case p.Self():
		return 4 * time.Millisecond
	case len(p.store.layout().Now.Stores) > peers.FewStores:
		return 0 // they have few writers in common
	default:
		return time.Millisecond
	}
}
