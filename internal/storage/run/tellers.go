package run

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// chunkTellers is how many tellers are spelt together. A read of one fact looks up only the chunks that it meets.
const chunkTellers = 256

// A roll is a run's table of tellers. It is safe for concurrent use.
type roll struct {
	indexes []uint32 // the Index of each, or unknownTeller. Pointers would have every collection go through millions of them.
	chunks  []extent // where the names are, unless all were known from the start

	// The indexes are good only in one generation of tellers. A copy that is in use holds that, and the cache's does not.
	generation uint32
	held       *record.Generation
}

// unknownTeller stands for one that has not been looked up, or is past the last.
const unknownTeller = math.MaxUint32

func (all *roll) index(n uint64) uint32 {
	if n < uint64(len(all.indexes)) {
		return atomic.LoadUint32(&all.indexes[n])
	}
	return unknownTeller
}

func (all *roll) size() int { return 4*len(all.indexes) + 24*len(all.chunks) }

// tellerID returns a teller's place in the run's table.
func (w *Writer) tellerID(t *record.Teller) uint32 {
	if int(t.Index) >= len(w.numbers) {
		w.numbers = append(w.numbers, make([]uint32, int(t.Index)+1-len(w.numbers))...)
	}
	if w.numbers[t.Index] == 0 {
		w.tellers = append(w.tellers, t)
		w.numbers[t.Index] = uint32(len(w.tellers))
	}
	return w.numbers[t.Index] - 1
}

// appendTellers writes, in each chunk, each stretch of tellers of one network after that network's name.
func (w *Writer) appendTellers(dst []byte) []byte {
	const usualPacked = 16
	var plain, packed []byte
	dst = slices.Grow(dst, usualPacked*len(w.tellers))
	for rest := range slices.Chunk(w.tellers, chunkTellers) {
		w.noteSources(rest)
		for plain = plain[:0]; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].Network == rest[0].Network {
				n++
			}
			plain, rest = record.SpellTellers(appendText(plain, rest[0].Network), rest[:n]), rest[n:]
		}
		packed = s2.Encode(packed[:cap(packed)], plain)
		dst = append(binary.AppendUvarint(dst, uint64(len(packed))), packed...)
	}
	return dst
}

// indexesOf returns the Number of the current generation, and then the Index of each teller.
func indexesOf(tellers []*record.Teller) []uint32 {
	g := record.Current()
	indexes := append(make([]uint32, 0, 1+len(tellers)), g.Number)
	for _, t := range tellers {
		indexes = append(indexes, g.Index(t))
	}
	return indexes
}

func (r *Run) roll() (roll, error) {
	for {
		g := record.Current()
		all, err := r.cachedRoll(g.Number)
		if all.held = g; err != nil || all.generation == g.Number {
			return all, err
		}
		r.dir.rolls.drop(partKey{r.serial, tellersPart})
	}
}

func (r *Run) cachedRoll(generation uint32) (roll, error) {
	return cached(r, &r.dir.rolls, tellersPart, func() (roll, int, error) {
		all := roll{generation: generation}
		h, err := r.readHead()
		if err != nil {
			return all, 0, err
		}
		in, err := r.reader(h.tellers)
		if err != nil {
			return all, 0, err
		}
		for in.More() {
			names := in.take(in.Number())
			all.chunks = append(all.chunks, extent{At: h.tellers.At + in.at - len(names), Size: len(names), Sum: xxh3.Hash(names)})
		}
		all.indexes = slices.Repeat([]uint32{unknownTeller}, chunkTellers*len(all.chunks))
		return all, all.size(), in.cursor.err
	})
}

// lookUp finds the tellers of a chunk, unless that has been done. It reads the names unless it is given them all.
func (r *Run) lookUp(all *roll, chunk uint64, held *names) (err error) {
	if chunk >= uint64(len(all.chunks)) || all.index(chunk*chunkTellers) != unknownTeller {
		return nil
	}
	var packed []byte
	at := all.chunks[chunk]
	if held.bytes != nil {
		packed = held.bytes[at.At-held.at:]
	} else if packed, err = r.read(at); err != nil {
		return err
	}
	plain, err := s2.Decode(nil, packed[:at.Size])
	in := Reader{cursor: &Cursor{run: r, buffer: append(plain, make([]byte, slack)...)}, end: len(plain)}
	tellers := make([]*record.Teller, 0, chunkTellers)
	for in.More() && err == nil {
		tellers, err = record.ReadTellers(tellers, in.Text(), in.take(in.Number()))
	}
	if err != nil || len(tellers) > chunkTellers {
		return r.damaged(cmp.Or(err, errMalformed))
	}
	// The first goes in last, since it says that all are there.
	for i := len(tellers) - 1; i >= 0 && in.cursor.err == nil; i-- {
		atomic.StoreUint32(&all.indexes[int(chunk)*chunkTellers+i], tellers[i].Index)
	}
	return in.cursor.err
}

// names is a run's table of tellers as it is stored.
type names struct {
	at    int
	bytes []byte
}

// LoadTellers reads the run's table of tellers now, so that no later body can fail for a fault of the disk.
func (c *Cursor) LoadTellers() {
	c.loadRoll()
	for i := 0; i < len(c.roll.chunks) && c.err == nil && c.names.bytes == nil; i++ {
		if c.roll.index(uint64(i)*chunkTellers) != unknownTeller {
			continue
		}
		h, err := c.run.readHead()
		if err == nil {
			c.names.at = h.tellers.At
			c.names.bytes, err = c.run.read(h.tellers)
		}
		if err != nil {
			c.names.bytes = nil
			c.fail(err)
		}
	}
}

func (c *Cursor) loadRoll() {
	var err error
	if c.err == nil && c.roll.indexes == nil {
		c.roll, err = c.run.roll()
	}
	if err != nil {
		c.fail(err)
	}
}

// teller returns the teller at a place in the table, or nil after an error.
func (c *Cursor) teller(n uint64) *record.Teller {
	if index := c.roll.index(n); index != unknownTeller {
		return c.roll.held.Teller(index)
	}
	c.loadRoll()
	err := c.run.lookUp(&c.roll, n/chunkTellers, &c.names)
	if err == nil && c.roll.index(n) == unknownTeller {
		err = c.run.damaged(errMalformed)
	}
	if err != nil {
		c.fail(err)
		return nil
	}
	return c.roll.held.Teller(c.roll.index(n))
}

// HasTeller reports whether the run has a teller that wanted accepts.
func (r *Run) HasTeller(wanted func(*record.Teller) bool) (bool, error) {
	all, err := r.roll()
	for n := uint64(0); n < uint64(len(all.indexes)) && err == nil; n++ {
		if n%chunkTellers == 0 {
			err = r.lookUp(&all, n/chunkTellers, new(names))
		}
		if index := all.index(n); index != unknownTeller && wanted(all.held.Teller(index)) {
			return true, err
		}
	}
	return false, err
}
