package checkpoints

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Each life adds a log, and may add to an older one, or lose one. Its chain begins from one of the last two, as when two stores record.
func TestAThousandLivesChainsGiveBackWhatWasHeldAndNameEachLogAFewTimes(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 71))
	index, firsts := map[uint64]*record.Record{}, map[uint64][]byte{}
	load := func(id uint64) chain {
		c := descentOf(id, index)
		c.steps = []record.Record{{Attribute: stepFormat, Value: record.TextValue(string(firsts[id]))}}
		for _, base := range c.bases {
			if index[base] != nil {
				c.firsts = append(c.firsts, firsts[base])
			}
		}
		return c
	}
	const lives, loss = 1000, 700
	var held frontier.Frontier
	var bytes, whole int
	for id := range uint64(lives) {
		for _, life := range []uint64{id, rng.Uint64N(id + 1)} {
			log := frontier.Log{Origin: "norvale", Life: frontier.Life(1 + life)}
			held = held.Plus(frontier.Span{Log: log, Range: frontier.Range{To: EndOf(held, log) + 1}})
		}
		if id == loss {
			held = held[1:]
		}
		var from Stem
		if id > 1 {
			from = new(load(id - 1 - rng.Uint64N(2))).stem()
		}
		now := checkpoint.Checkpoint{Held: held}
		state, branched := from.branch(&now)
		if index[id], firsts[id] = (&record.Record{Attribute: chainFormat}), state.Step(now); branched {
			index[id] = &record.Record{Attribute: branchFormat, Value: record.TextValue(string(wire.MustMarshal(from.Descent)))}
		}
		c := load(id)
		got, err := c.after(1)
		if err != nil || !slices.Equal(got.Checkpoint().Held.Spans(), held.Spans()) || shortDigest(got) != DigestOf(now) || len(c.bases) > 21 {
			t.Fatalf("life %d, with %d bases, does not give back what was held: %v", id, len(c.bases), err)
		}
		bytes, whole = bytes+len(firsts[id]), len(new(checkpoint.Chain).Step(now))
	}
	if bytes > 10*whole {
		t.Errorf("the first steps take %d bytes, and one that names every log %d", bytes, whole)
	}
	last := load(lives - 1)
	delete(index, last.bases[0])
	if _, err := new(load(last.id)).after(1); err == nil {
		t.Error("a chain was read without its first base")
	}
}
