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
	// maybe are the records of the next checkpoint that may have come before that time.
	maybe           []frontier.Span
	maybeSummarised []frontier.Span // those of them for which a summary stood in
	followed        bool            // there is a next
}

// find returns a partition's last checkpoint by a time.
func find(shard store.Shard, t Time) (f found, _ error) {
	chains, err := chainsAround(shard, t)
	if err != nil {
		return f, err
	}
	var next *record.Record
	var later checkpoint.Checkpoint
	quiet := false // some store saw nothing come from its last checkpoint until that time
	for _, steps := range chains {
		var c checkpoint.Chain
		n := len(steps)
		if i := slices.IndexFunc(steps, func(r record.Record) bool { return timeOf(&r).compare(t) > 0 }); i >= 0 {
			n = i
		}
		if err := apply(&c, steps[:n]...); err != nil {
			return f, err
		}
		if n > 0 {
			f.consider(c.Checkpoint(), timeOf(&steps[n-1]))
			quiet = quiet || n < len(steps) && !mayPrecede(&steps[n], t)
		}
		if n < len(steps) && (next == nil || byTime(steps[n], *next) < 0) {
			if err := apply(&c, steps[n]); err != nil {
				return f, err
			}
			next, later = &steps[n], c.Checkpoint()
		}
	}
	if f.followed = next != nil; f.followed && !quiet && mayPrecede(next, t) {
		f.maybe, f.maybeSummarised = restsOn(later).Minus(restsOn(f.Checkpoint)), later.Summarised
	}
	return f, nil
}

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

// chainsAround returns the steps of the last chain that each store had begun by a time, and of the first that was begun after it.
func chainsAround(shard store.Shard, t Time) ([][]record.Record, error) {
	later := 0
	return chainsOf(shard, func(begun Time) bool { return begun.compare(t) <= 0 }, func(Time) bool { later++; return later == 1 })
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
