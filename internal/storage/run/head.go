package run

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"entente/internal/record"
)

// A head is a run's index of pages, and the tables that its entries refer to.
type head struct {
	tellers extent
	traits  uint8
	words   []string
	eras    []era
	pages   []page
}

// The traits of a run.
const (
	hasOddNames = 1 << iota
	refersToClaims
)

type era struct {
	record.Era
	zeroMS int64 // what the first device clock in the run read at its zero
}

type page struct {
	first Key
	extent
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

func (r *Run) readHead() (*head, error) {
	return cached(r, headPart, func() (*head, int, error) {
		b, err := r.read(r.head)
		if err != nil {
			return nil, 0, err
		}
		in := Reader{bytes.Clone(b), &Cursor{run: r}} // b may be part of the whole run
		h := &head{tellers: in.extent(int(in.Number())), traits: in.Byte()}
		for n := in.Number(); n > 0 && in.More(); n-- {
			h.words = append(h.words, in.Text())
		}
		for n := in.Number(); n > 0 && in.More(); n-- {
			h.eras = append(h.eras, era{record.Era(in.Bits()), in.Signed()})
		}
		for at := 0; in.More(); at += h.pages[len(h.pages)-1].Size {
			h.pages = append(h.pages, page{Key{in.Text(), in.Text(), in.Byte() == 1}, in.extent(at)})
		}
		return h, len(b) + 16*len(h.words) + 16*len(h.eras) + 64*len(h.pages), in.cursor.err
	})
}

func (r *Run) tellers() ([]*record.Teller, error) {
	return cached(r, tellersPart, func() (all []*record.Teller, _ int, _ error) {
		h, err := r.readHead()
		if err != nil {
			return nil, 0, err
		}
		b, err := r.read(h.tellers)
		if err != nil {
			return nil, 0, err
		}
		if b, err = s2.Decode(nil, b); err != nil {
			return nil, 0, r.damaged(err)
		}
		in := Reader{b, &Cursor{run: r}}
		for in.More() {
			if all, err = record.ReadTellers(all, in.Text(), in.take(in.Number())); err != nil {
				return nil, 0, r.damaged(err)
			}
		}
		return all, 8 * cap(all), in.cursor.err
	})
}

// A Source stands for one source of one network, in any process.
type Source uint64

// SourceOf returns the Source with these names.
func SourceOf(network, name string) Source {
	return Source(xxh3.HashStringSeed(name, xxh3.HashString(network)))
}

// Names reports whether the run may have a teller of any of some sources.
func (r *Run) Names(sources []Source) (bool, error) {
	if len(sources) == 0 {
		return false, nil
	}
	named, err := cached(r, sourcesPart, func() ([]uint32, int, error) {
		tellers, err := r.tellers()
		named := make([]uint32, len(tellers))
		for i, t := range tellers {
			named[i] = uint32(SourceOf(t.Network, t.Source))
		}
		slices.Sort(named)
		return slices.Compact(named), 4 * len(named), err
	})
	return slices.ContainsFunc(sources, func(s Source) bool {
		_, found := slices.BinarySearch(named, uint32(s))
		return found
	}), err
}

// HasTeller reports whether the run has a teller that wanted accepts.
func (r *Run) HasTeller(wanted func(*record.Teller) bool) (bool, error) {
	tellers, err := r.tellers()
	return slices.ContainsFunc(tellers, wanted), err
}

// HasEra reports whether any claim of the run lies in an era that wanted accepts.
func (r *Run) HasEra(wanted func(record.Era) bool) (bool, error) {
	h, err := r.readHead()
	return err == nil && slices.ContainsFunc(h.eras, func(e era) bool { return wanted(e.Era) }), err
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
