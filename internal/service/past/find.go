package past

import (
	"cmp"
	"fmt"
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
	at Time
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
	var later []pending
	for _, steps := range chains {
		c, n := new(checkpoint.Chain), len(steps)
		if i := slices.IndexFunc(steps, func(r record.Record) bool { return timeOf(&r).compare(t) > 0 }); i >= 0 {
			n = i
		}
		if err := apply(c, steps[:n]...); err != nil {
			return f, err
		}
		if n > 0 {
			f.consider(c.Checkpoint(), timeOf(&steps[n-1]))
		}
		if n < len(steps) {
			later = append(later, pending{c, steps[n:]})
		}
	}
	err = f.doubt(later, t)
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

func apply(c *checkpoint.Chain, steps ...record.Record) (err error) {
	for i := 0; i < len(steps) && err == nil; i++ {
		_, err = applyStep(c, &steps[i])
	}
	return err
}

func applyStep(c *checkpoint.Chain, step *record.Record) (added []frontier.Span, _ error) {
	if step.Attribute != stepFormat || step.Seq != uint64(c.Len()) {
		return nil, fmt.Errorf("checkpoint %d of a chain is missing, or is not in the format %q", c.Len(), stepFormat)
	}
	return c.Apply([]byte(step.Value.Text))
}

// chainsAround returns the steps of the last chain that each store had begun by a time, and of later ones up to the first that read its ranges after it.
func chainsAround(shard store.Shard, t Time) ([][]record.Record, error) {
	enough := false
	return chainsOf(shard, func(begun Time) bool { return begun.compare(t) <= 0 }, func(begun Time) bool {
		wanted := !enough
		enough = enough || readAfter(begun, t)
		return wanted
	})
}

// chainsOf returns the steps of each store's last chain among those that were begun early, and of the others that are wanted. It asks in order of time.
func chainsOf(shard store.Shard, early, wanted func(begun Time) bool) (chains [][]record.Record, _ error) {
	index, err := shard.History(indexOf(shard.Partition))
	if err != nil {
		return nil, err
	}
	slices.SortFunc(index, byTime)
	var things []string
	ids := map[string]uint64{}
	for i := range index {
		if begun := timeOf(&index[i]); early(begun) {
			ids[index[i].Teller.Source] = index[i].Seq
		} else if wanted(begun) {
			things = append(things, chainThing(shard.Partition, index[i].Seq))
		}
	}
	for _, id := range ids {
		things = append(things, chainThing(shard.Partition, id))
	}
	slices.Sort(things)
	histories, err := shard.Histories(things)
	for _, thing := range things {
		chains = append(chains, histories[thing])
	}
	return chains, err
}
