package checkpoints

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// Each life of a store begins new chains. So that those need not name every log again, a chain begins from the first steps of some earlier ones.

// The attributes of records name their formats.
const (
	chainFormat  = "chain 1"
	branchFormat = "chain 2"
	stepFormat   = "checkpoint 1"
)

func indexOf(p record.Partition) string { return ThingIn(p, "chains") }

func chainThing(p record.Partition, id uint64) string { return ThingIn(p, strconv.FormatUint(id, 16)) }

// A descent is what the index says of a chain that begins from another, and from all that that one begins from.
type descent struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64   // how many chains have followed one another since one began from nothing
	Base       uint64
}

// A chain is the stored form of one.
type chain struct {
	id, generation uint64
	bases          []uint64 // from the one that began from nothing
	firsts         [][]byte // their first steps, as far as those are held
	steps          []record.Record
}

// A Stem is what a new chain may begin from.
type Stem struct {
	Descent descent
	Firsts  [][]byte
}

// Stem returns what the next chain is to begin from. It has as many bases as the digits of its generation add up to, in base 8.
// So a log is named in at most one first step for each digit, and none of the first thousand chains has over 21 bases.
func (c *chain) stem() Stem {
	const radix = 8
	keep := len(c.bases) + 1
	for g := c.generation + 1; g > 0 && g%radix == 0; g /= radix {
		keep -= radix - 1
	}
	if keep < 1 || len(c.firsts) != len(c.bases) {
		return Stem{}
	}
	ids, firsts := append(slices.Clip(c.bases), c.id), append(slices.Clip(c.firsts), []byte(c.steps[0].Value.Text))
	return Stem{descent{Generation: c.generation + 1, Base: ids[keep-1]}, firsts[:keep]}
}

// branch returns a chain that begins from the stem, if that has nothing which a checkpoint lacks.
func (s *Stem) branch(to *checkpoint.Checkpoint) (_ checkpoint.Chain, ok bool) {
	c, err := checkpoint.From(s.Firsts)
	if err != nil || len(s.Firsts) == 0 || len(c.Checkpoint().Held.Minus(to.Held)) > 0 {
		return checkpoint.Chain{}, false
	}
	return *c, true
}

var errNoBase = errors.New("a chain of checkpoints begins from one that is missing")

// start returns a chain's state before its first step.
func (c *chain) start() (*checkpoint.Chain, error) {
	if len(c.firsts) != len(c.bases) {
		return nil, errNoBase
	}
	return checkpoint.From(c.firsts)
}

// after returns its state after its first n steps.
func (c *chain) after(n int) (*checkpoint.Chain, error) {
	state, err := c.start()
	if err != nil {
		return nil, err
	}
	return state, apply(state, c.steps[:n]...)
}

func apply(c *checkpoint.Chain, steps ...record.Record) (err error) {
	for i := 0; i < len(steps) && err == nil; i++ {
		_, err = applyStep(c, &steps[i])
	}
	return err
}

// applyStep returns the spans that a step adds to its chain.
func applyStep(c *checkpoint.Chain, step *record.Record) (added []frontier.Span, _ error) {
	if step.Attribute != stepFormat || step.Seq != uint64(c.Len()) {
		return nil, fmt.Errorf("checkpoint %d of a chain is missing, or is not in the format %q", c.Len(), stepFormat)
	}
	return c.Apply([]byte(step.Value.Text))
}

// chainsAround returns the last chain that each store had begun by a time, and later ones up to the first that read its ranges after it.
func chainsAround(shard store.Shard, t Time) ([]chain, error) {
	enough := false
	return chainsOf(shard, func(begun Time) bool { return begun.Compare(t) <= 0 }, func(begun Time) bool {
		wanted := !enough
		enough = enough || ReadAfter(begun, t)
		return wanted
	})
}

// chainsOf returns each store's last chain among those that were begun early, and the others that are wanted. It asks in order of time.
// It leaves out any that has no steps.
func chainsOf(shard store.Shard, early, wanted func(begun Time) bool) ([]chain, error) {
	index, err := shard.History(indexOf(shard.Partition))
	if err != nil {
		return nil, err
	}
	slices.SortFunc(index, ByTime)
	var ids []uint64
	last, entries := map[string]uint64{}, make(map[uint64]*record.Record, len(index))
	for i := range index {
		entry := &index[i]
		if entries[entry.Seq] = entry; early(TimeOf(entry)) {
			last[entry.Teller.Source] = entry.Seq
		} else if wanted(TimeOf(entry)) {
			ids = append(ids, entry.Seq)
		}
	}
	var chains []chain
	things := map[uint64]string{}
	for _, id := range slices.AppendSeq(ids, maps.Values(last)) {
		c := descentOf(id, entries)
		for _, id := range append(slices.Clip(c.bases), id) {
			things[id] = chainThing(shard.Partition, id)
		}
		chains = append(chains, c)
	}
	slices.SortFunc(chains, func(a, b chain) int { return cmp.Compare(things[a.id], things[b.id]) })
	histories, err := shard.Histories(slices.Sorted(maps.Values(things)))
	for i := range chains {
		c := &chains[i]
		c.steps = histories[things[c.id]]
		for _, id := range c.bases {
			if steps := histories[things[id]]; entries[id] != nil && len(steps) > 0 && steps[0].Seq == 0 && steps[0].Attribute == stepFormat {
				c.firsts = append(c.firsts, []byte(steps[0].Value.Text))
			}
		}
	}
	return slices.DeleteFunc(chains, func(c chain) bool { return len(c.steps) == 0 }), err
}

// descentOf returns a chain with no steps yet. If the index does not lead back to one that began from nothing, its first base is not in the index.
func descentOf(id uint64, index map[uint64]*record.Record) chain {
	const none = math.MaxUint64 // which is no chain's id
	c := chain{id: id}
	for entry := index[id]; entry != nil && entry.Attribute != chainFormat; entry = index[id] {
		var d descent
		if entry.Attribute != branchFormat || wire.Unmarshal([]byte(entry.Value.Text), &d) != nil || len(c.bases) == len(index) {
			d.Base = none
		}
		c.generation, c.bases, id = max(c.generation, d.Generation), append(c.bases, d.Base), d.Base
	}
	slices.Reverse(c.bases)
	return c
}

// EachStep visits in order the steps of the chains that ran between two times. Each comes with the ranges that it added, and those for which summaries then stood.
func EachStep(shard store.Shard, since, until Time, visit func(step *record.Record, added, summarised []frontier.Span)) error {
	chains, err := chainsOf(shard, func(t Time) bool { return t.Compare(since) < 0 }, func(t Time) bool { return t.Compare(until) < 0 })
	if err != nil {
		return err
	}
	var steps []record.Record
	states := map[string]*checkpoint.Chain{}
	for _, c := range chains {
		if states[c.steps[0].Thing], err = c.start(); err != nil {
			return err
		}
		steps = append(steps, c.steps...)
	}
	slices.SortStableFunc(steps, ByTime)
	for i := range steps {
		step, state := &steps[i], states[steps[i].Thing]
		added, err := applyStep(state, step)
		if err != nil {
			return err
		} else if step.Seq == 0 {
			added = state.Checkpoint().Held.Spans() // with those of its bases
		}
		visit(step, added, state.Summarised())
	}
	return nil
}
