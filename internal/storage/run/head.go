package run

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.org/entente/internal/model/record"
)

// A head is the top of a run's index, and the tables that its entries refer to.
type head struct {
	tellers extent
	traits  uint8
	label   uint64 // the sum of the entries' labels
	words   []string
	eras    []era
	moulds  []mould
	sources sieve // empty unless it is a run of claims
	index   index
}

// The traits of a run.
const (
	hasOddNames = 1 << iota
	refersToClaims
	hasSieve
	hasLinks
)

type era struct {
	record.Era
	ms   int64 // what a typical device clock read at its zero
	tick int32 // a typical latest
	set  bool
}

func readTrailer(b []byte) (extent, error) {
	if len(b) < trailerBytes || b[len(b)-trailerBytes] != Format {
		return extent{}, fmt.Errorf("%w: it is not in format %d", ErrDamaged, Format)
	}
	end := len(b) - trailerBytes
	size := int(binary.LittleEndian.Uint32(b[end+1:]))
	return extent{At: end - size, Size: size, Sum: binary.LittleEndian.Uint64(b[end+5:])}, nil
}

func (r *Reader) extent(at int) extent {
	return extent{At: at, Size: int(uint32(r.Number())), Sum: r.Bits()}
}

// reader returns a reader of a part of the run, which shares no bytes with the rest.
func (r *Run) reader(e extent) (Reader, error) {
	b, err := r.read(e)
	if !r.Saved() {
		b = slices.Clone(b)
	}
	return Reader{cursor: &Cursor{run: r, buffer: b}, end: e.Size}, err
}

func (r *Run) readHead() (*head, error) {
	return cached(r, &r.dir.heads, headPart, func() (*head, int, error) {
		in, err := r.reader(r.head)
		if err != nil {
			return nil, 0, err
		}
		h := &head{tellers: in.extent(int(in.Number())), traits: in.Byte(), label: in.Bits()}
		h.words, in.cursor.head = readList(&in, in.Text), h
		h.eras = readList(&in, func() era { return era{Era: record.Era(in.Bits()), ms: in.Signed(), tick: int32(in.Signed())} })
		h.moulds = readList(&in, func() mould { return in.mould(h.eras) })
		h.sources = readList(&in, in.Bits)
		tables := in.at
		h.index = readIndex(&in, r.head.At)
		return h, tables + 16*len(h.words) + 24*len(h.eras) + 96*len(h.moulds) + h.index.size(), in.cursor.err
	})
}

func readList[T any](in *Reader, read func() T) []T {
	n := in.Number()
	if n > uint64(in.end-in.at) {
		in.fail()
		return nil
	}
	list := make([]T, n)
	for i := range list {
		list[i] = read()
	}
	return list
}

// Label returns the sum of the labels of the run's entries.
func (r *Run) Label() (uint64, error) {
	h, err := r.readHead()
	if err != nil {
		return 0, err
	}
	return h.label, nil
}

// HasEra reports whether any claim of the run lies in an era that wanted accepts.
func (r *Run) HasEra(wanted func(record.Era) bool) (bool, error) {
	h, err := r.readHead()
	return err == nil && slices.ContainsFunc(h.eras, func(e era) bool { return wanted(e.Era) }), err
}

// HasLinks reports whether a run has a key whose attribute record.IsLink.
func (r *Run) HasLinks() (bool, error) {
	h, err := r.readHead()
	return err == nil && h.traits&hasLinks != 0, err
}

// HasOddNames reports whether a run of claims has a key that IsOdd.
func (r *Run) HasOddNames() (bool, error) {
	h, err := r.readHead()
	return err == nil && h.traits&hasOddNames != 0, err
}

// RefersToClaims reports whether a run of claims has a ruling or a repeat.
func (r *Run) RefersToClaims() (bool, error) {
	h, err := r.readHead()
	return err == nil && h.traits&refersToClaims != 0, err
}
