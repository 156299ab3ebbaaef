package past

import (
	"cmp"
	"math"
	"slices"

	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

var endOfTime = Time{Era: math.MaxUint64}

// found is a partition's last checkpoint by some time. It is empty if there had been none.
type found struct {
	checkpoint.Checkpoint
	at     Time
	newest *chain // which has that checkpoint, or nil
	// maybe are the records of later checkpoints that may have come before that time.
	maybe           []frontier.Span
	maybeSummarised []frontier.Span        // those of them for which a summary stood in
	next            *checkpoint.Checkpoint // or nil
	closed          bool                   // nothing that came before that time can be in no checkpoint yet
}

// find returns a partition's last checkpoint by a time.
func find(shard store.Shard, t Time) (f found, _ error) {
	chains, err := chainsAround(shard, t)
	if err != nil {
		return f, err
	}
	taken := make([]int, len(chains)) // each one's steps by then
	var last Time
	for k, c := range chains {
		if taken[k] = slices.IndexFunc(c.steps, func(r record.Record) bool { return timeOf(&r).compare(t) > 0 }); taken[k] < 0 {
			taken[k] = len(c.steps)
		}
		if n := taken[k]; n > 0 && timeOf(&c.steps[n-1]).compare(last) > 0 {
			last, f.newest = timeOf(&c.steps[n-1]), &chains[k]
		}
	}
	var waiting []pending
	for k, c := range chains {
		n := taken[k]
		if n == len(c.steps) && longAfter(last, timeOf(&c.steps[n-1])) {
			continue // it had ended, and another had followed it
		}
		state, err := c.after(n)
		if err != nil {
			return f, err
		}
		if n > 0 {
			f.consider(state.Checkpoint(), timeOf(&c.steps[n-1]))
		}
		if n < len(c.steps) {
			waiting = append(waiting, pending{state, c.steps[n:]})
		}
	}
	err = f.doubt(waiting, t)
	return f, err
}

// A pending chain has steps still to take.
type pending struct {
	chain *checkpoint.Chain
	steps []record.Record
}

// doubt takes the steps after a time in order, until one shows that nothing more can have come before that time.
// A step's stamp speaks only for what no earlier checkpoint has, whichever store saved that.
func (f *found) doubt(later []pending, t Time) error {
	var until Time
	for len(later) > 0 {
		slices.SortFunc(later, func(a, b pending) int { return byTime(a.steps[0], b.steps[0]) })
		next, step := &later[0], &later[0].steps[0]
		at := timeOf(step)
		if f.closed && at.compare(until) > 0 {
			break
		}
		if err := apply(next.chain, *step); err != nil {
			return err
		}
		if f.next == nil {
			f.next = new(next.chain.Checkpoint())
		}
		if mayPrecede(step, t) {
			f.allow(next.chain.Checkpoint())
		}
		if !f.closed && (!mayPrecede(step, t) || readAfter(at, t)) {
			// Another store's earlier step may be dated a little later.
			f.closed, until = true, Time{Era: at.Era, MS: at.MS + lookEvery.Milliseconds()}
		}
		if next.steps = next.steps[1:]; len(next.steps) == 0 {
			later = later[1:]
		}
	}
	return nil
}

// allow takes it that any of a checkpoint's records may have come before the time.
func (f *found) allow(c checkpoint.Checkpoint) {
	f.maybe = frontier.Union(append(f.maybe, restsOn(c).Minus(restsOn(f.Checkpoint))...))
	f.maybeSummarised = frontier.Union(append(f.maybeSummarised, c.Summarised...))
}

// longAfter reports whether more lies between two times than between a checkpoint's reading of its ranges and its date.
func longAfter(at, t Time) bool { return at.Era > t.Era || at.MS-t.MS > callTimeout.Milliseconds() }

// readAfter reports whether a checkpoint of some date read its ranges from a majority after a time. One at an era's zero read only a disk.
func readAfter(at, t Time) bool { return longAfter(at, t) && at.MS > 0 }

// consider keeps the later of two stores' checkpoints. Of two in one tick, that is the fuller.
// If they were taken at once, the later may have read its ranges first, so those of both count.
func (f *found) consider(c checkpoint.Checkpoint, at Time) {
	other, atOnce := c.Held, at.Era == f.at.Era && max(at.MS-f.at.MS, f.at.MS-at.MS) <= callTimeout.Milliseconds()
	if cmp.Or(at.compare(f.at), frontier.Count(c.Held.Spans())-frontier.Count(f.Held.Spans())) > 0 {
		other, f.Checkpoint, f.at = f.Held, c, at
	}
	if atOnce {
		f.Held = f.Held.Plus(other.Minus(f.Held)...)
	}
}

// restsOn returns the records that the picture of a checkpoint reflects.
func restsOn(c checkpoint.Checkpoint) frontier.Frontier { return c.Held.Plus(c.Summarised...) }
