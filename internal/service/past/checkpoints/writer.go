package checkpoints

import (
	"math/rand/v2"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/record"
)

// A Writer adds one store's checkpoints of one partition to a chain. The zero Writer begins a new chain.
type Writer struct {
	Stem Stem // what its next chain may begin from

	chain checkpoint.Chain
	thing string
}

// Add gives save the entries that add a checkpoint. It begins a new chain if the last is full, or if told to, as it must be after a loss.
func (w *Writer) Add(p record.Partition, c *checkpoint.Checkpoint, anew bool, save func(thing, format string, seq uint64, value []byte)) {
	if anew || w.chain.Len() == 0 || w.chain.Full() {
		id := rand.Uint64() >> 1
		format, begins := chainFormat, []byte(nil)
		chain, branched := w.Stem.branch(c)
		if branched {
			format, begins = branchFormat, wire.MustMarshal(w.Stem.Descent)
		}
		*w = Writer{chain: chain, thing: chainThing(p, id)}
		save(indexOf(p), format, id, begins)
	}
	step := w.chain.Step(*c)
	save(w.thing, stepFormat, uint64(w.chain.Len()), step)
	_, _ = w.chain.Apply(step) // it was made for this chain
}

// Stem returns what a chain that follows this checkpoint may begin from, or nil if there has been none.
func (f *Found) Stem() *Stem {
	if f.newest == nil {
		return nil
	}
	return new(f.newest.stem())
}
