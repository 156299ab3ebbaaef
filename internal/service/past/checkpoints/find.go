package checkpoints

import (
	"cmp"
	"slices"

	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// Found is a partition's last checkpoint by some time. It is empty if there had been none.
type Found struct {
	checkpoint.Checkpoint
	At     Time
	newest *chain // which has that checkpoint, or nil
	// Maybe are the records of later checkpoints that may have come before that time.
	Maybe           []frontier.Span
	MaybeSummarised []frontier.Span        // those of them for which a summary stood in
	Next            *checkpoint.Checkpoint // or nil
	Closed          bool                   // nothing that came before that time can be in no checkpoint yet
}

// Find returns a partition's last checkpoint by a time.
func Find(shard store.Shard, t Time) (f Found, _ error) {
	chains, err := chainsAround(shard, t)
	if err != nil {
		return f, err
	}
	taken := make([]int, len(chains)) // each one's steps by then
	var last Time
	for k, c := range chains {
		if taken[k] = slices.IndexFunc(c.steps, func(r record.Record) bool { return TimeOf(&r).Compare(t) > 0 }); taken[k] < 0 {
			taken[k] = len(c.steps)
		}
		if n := taken[k]; n > 0 && TimeOf(&c.steps[n-1]).Compare(last) > 0 {
			last, f.newest = TimeOf(&c.steps[n-1]), &chains[k]
		}
	}
	var waiting []pending
	for k, c := range chains {
		n := taken[k]
		if n == len(c.steps) && LongAfter(last, TimeOf(&c.steps[n-1])) {
			continue // it had ended, and another had followed it
		}
		state, err := c.after(n)
		if err != nil {
			return f, err
		}
		if n > 0 {
			f.consider(state.Checkpoint(), TimeOf(&c.steps[n-1]))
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
func (f *Found) doubt(later []pending, t Time) error {
	var until Time
	for len(later) > 0 {
		slices.SortFunc(later, func(a, b pending) int { return ByTime(a.steps[0], b.steps[0]) })
		next, step := &later[0], &later[0].steps[0]
		at := TimeOf(step)
		if f.Closed && at.Compare(until) > 0 {
			break
		}
		if err := apply(next.chain, *step); err != nil {
			return err
		}
		if f.Next == nil {
			f.Next = new(next.chain.Checkpoint())
		}
		if MayPrecede(step, t) {
			f.Allow(next.chain.Checkpoint())
		}
		if !f.Closed && (!MayPrecede(step, t) || ReadAfter(at, t)) {
			// Another store's earlier step may be dated a little later.
			f.Closed, until = true, Time{Era: at.Era, MS: at.MS + LookEvery.Milliseconds()}
		}
		if next.steps = next.steps[1:]; len(next.steps) == 0 {
			later = later[1:]
		}
	}
	return nil
}

// Allow takes it that any of a checkpoint's records may have come before the time.
func (f *Found) Allow(c checkpoint.Checkpoint) {
	f.Maybe = frontier.Union(append(f.Maybe, RestsOn(c).Minus(RestsOn(f.Checkpoint))...))
	f.MaybeSummarised = frontier.Union(append(f.MaybeSummarised, c.Summarised...))
}

// consider keeps the later of two stores' checkpoints. Of two in one tick, that is the fuller.
// If they were taken at once, the later may have read its ranges first, so those of both count.
func (f *Found) consider(c checkpoint.Checkpoint, at Time) {
	other, atOnce := c.Held, at.Era == f.At.Era && max(at.MS-f.At.MS, f.At.MS-at.MS) <= CallTimeout.Milliseconds()
	if cmp.Or(at.Compare(f.At), frontier.Count(c.Held.Spans())-frontier.Count(f.Held.Spans())) > 0 {
		other, f.Checkpoint, f.At = f.Held, c, at
	}
	if atOnce {
		f.Held = f.Held.Plus(other.Minus(f.Held)...)
	}
}

// RestsOn returns the records that the picture of a checkpoint reflects.
func RestsOn(c checkpoint.Checkpoint) frontier.Frontier { return c.Held.Plus(c.Summarised...) }

// Since is all of a network's records and documents that came after a time.
type Since struct {
	Network string
	After   Time
}

// Without divides a frontier into what some merges did not bring, and what they did.
func Without(shard store.Shard, held frontier.Frontier, merges []Since) (kept, brought frontier.Frontier, _ error) {
	for _, m := range merges {
		before, err := Find(shard, m.After)
		if err != nil {
			return nil, nil, err
		}
		brought = brought.Plus(held.Only(func(log frontier.Log) bool { return log.Origin == m.Network }).Minus(RestsOn(before.Checkpoint))...)
	}
	return frontier.Of(held.Minus(brought)), brought, nil
}
