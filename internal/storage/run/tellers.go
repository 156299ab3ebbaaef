package run

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// chunkTellers is how many tellers are spelt together. A read of one fact looks up only the chunks that it meets.
const chunkTellers = 256

// A roll is a run's table of tellers. It is safe for concurrent use.
type roll []atomic.Pointer[chunk]

// A chunk says where its names are until it is first used, and is then replaced by one with the
// Index of each teller. Pointers would have every collection go through millions of them.
type chunk struct {
	names   extent
	tellers []uint32
}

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
	var plain, packed []byte
	for rest := range slices.Chunk(w.tellers, chunkTellers) {
		w.noteSources(rest)
		for plain = plain[:0]; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].Network == rest[0].Network {
				n++
			}
			names := record.SpellTellers(rest[:n])
			plain = append(binary.AppendUvarint(appendText(plain, rest[0].Network), uint64(len(names))), names...)
			rest = rest[n:]
		}
		packed = s2.Encode(packed[:cap(packed)], plain)
		dst = append(binary.AppendUvarint(dst, uint64(len(packed))), packed...)
	}
	return dst
}

// rollOf takes the Index of each teller.
func rollOf(indexes []uint32) roll {
	all := make(roll, (len(indexes)+chunkTellers-1)/chunkTellers)
	for i := range all {
		all[i].Store(&chunk{tellers: indexes[i*chunkTellers : min((i+1)*chunkTellers, len(indexes))]})
	}
	return all
}

func (all roll) size() int { return 4 * chunkTellers * len(all) }

func indexesOf(tellers []*record.Teller) []uint32 {
	indexes := make([]uint32, len(tellers))
	for i, t := range tellers {
		indexes[i] = t.Index
	}
	return indexes
}

func (r *Run) roll() (roll, error) {
	return cached(r, tellersPart, func() (roll, int, error) {
		h, err := r.readHead()
		if err != nil {
			return nil, 0, err
		}
		in, err := r.reader(h.tellers)
		if err != nil {
			return nil, 0, err
		}
		var chunks []*chunk
		for in.More() {
			names := in.take(in.Number())
			chunks = append(chunks, &chunk{names: extent{At: h.tellers.At + in.at - len(names), Size: len(names), Sum: xxh3.Hash(names)}})
		}
		all := make(roll, len(chunks))
		for i, c := range chunks {
			all[i].Store(c)
		}
		return all, all.size(), in.cursor.err
	})
}

// lookUp returns the Index of each teller of a chunk. It reads the names unless it is given them all.
func (r *Run) lookUp(at *atomic.Pointer[chunk], all *names) ([]uint32, error) {
	c := at.Load()
	if c.tellers != nil {
		return c.tellers, nil
	}
	var packed []byte
	var err error
	if all.bytes != nil {
		packed = all.bytes[c.names.At-all.at:]
	} else if packed, err = r.read(c.names); err != nil {
		return nil, err
	}
	plain, err := s2.Decode(nil, packed[:c.names.Size])
	in := Reader{cursor: &Cursor{run: r, buffer: append(plain, make([]byte, slack)...)}, end: len(plain)}
	tellers := make([]*record.Teller, 0, chunkTellers)
	for in.More() && err == nil {
		tellers, err = record.ReadTellers(tellers, in.Text(), in.take(in.Number()))
	}
	if err != nil {
		return nil, r.damaged(err)
	}
	if c = (&chunk{tellers: indexesOf(tellers)}); in.cursor.err == nil {
		at.Store(c)
	}
	return c.tellers, in.cursor.err
}

// names is a run's table of tellers as it is stored.
type names struct {
	at    int
	bytes []byte
}

// LoadTellers reads the run's table of tellers now, so that no later body can fail for a fault of the disk.
func (c *Cursor) LoadTellers() {
	c.loadRoll()
	for i := 0; i < len(c.roll) && c.err == nil && c.names.bytes == nil; i++ {
		if c.roll[i].Load().tellers != nil {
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
	if c.err == nil && c.roll == nil {
		c.roll, err = c.run.roll()
	}
	if err != nil {
		c.fail(err)
	}
}

// known returns the teller at a place in the table, or nil if that has not been looked up.
func (all roll) known(n uint64) *record.Teller {
	if n/chunkTellers < uint64(len(all)) {
		if tellers := all[n/chunkTellers].Load().tellers; n%chunkTellers < uint64(len(tellers)) {
			return record.TellerAt(tellers[n%chunkTellers])
		}
	}
	return nil
}

// teller returns the teller at a place in the table, or nil after an error.
func (c *Cursor) teller(n uint64) *record.Teller {
	if t := c.roll.known(n); t != nil {
		return t
	}
	c.loadRoll()
	var tellers []uint32
	var err error
	if n/chunkTellers < uint64(len(c.roll)) {
		tellers, err = c.run.lookUp(&c.roll[n/chunkTellers], &c.names)
	}
	if err == nil && n%chunkTellers >= uint64(len(tellers)) {
		err = c.run.damaged(errMalformed)
	}
	if err != nil {
		c.fail(err)
		return nil
	}
	return record.TellerAt(tellers[n%chunkTellers])
}

// HasTeller reports whether the run has a teller that wanted accepts.
func (r *Run) HasTeller(wanted func(*record.Teller) bool) (bool, error) {
	all, err := r.roll()
	for i := 0; i < len(all) && err == nil; i++ {
		var tellers []uint32
		tellers, err = r.lookUp(&all[i], new(names))
		if slices.ContainsFunc(tellers, func(index uint32) bool { return wanted(record.TellerAt(index)) }) {
			return true, err
		}
	}
	return false, err
}
