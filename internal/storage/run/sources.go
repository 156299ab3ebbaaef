package run

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// A Source stands for one source of one network, in any process.
type Source uint64

// SourceOf returns the Source with these names.
func SourceOf(network, name string) Source {
	return Source(xxh3.HashStringSeed(name, xxh3.HashString(network)))
}

// A sieve is a Bloom filter of a run's sources, with all of a source's bits in one word.
// About one source in fifty passes it falsely.
type sieve []uint64

// noteSources adds the sources of some tellers to the run's, unless they are there. It is the first to
// read their names, so it does that in loops short enough for the cache misses to overlap.
func (w *Writer) noteSources(tellers []*record.Teller) {
	var names [chunkTellers]string
	for i, t := range tellers {
		names[i] = t.Source
	}
	for _, name := range names[:len(tellers)] {
		if name != "" {
			w.touched += name[0]
		}
	}
	for i, t := range tellers {
		word, bit := int(t.Witness/64), uint64(1)<<(t.Witness%64)
		if word >= len(w.witnesses) {
			w.witnesses = append(w.witnesses, make([]uint64, word+1-len(w.witnesses))...)
		}
		if w.witnesses[word]&bit == 0 && w.traits&hasSieve != 0 {
			w.witnesses[word], w.sources = w.witnesses[word]|bit, append(w.sources, SourceOf(t.Network, names[i]))
		}
	}
}

func sieveOf(sources []Source) sieve {
	const sourcesPerWord = 6
	s := make(sieve, 1+len(sources)/sourcesPerWord)
	for _, source := range sources {
		word, mask := s.place(source)
		s[word] |= mask
	}
	return s
}

func (s sieve) place(source Source) (word, mask uint64) {
	word, _ = bits.Mul64(uint64(source), uint64(len(s)))
	return word, 1<<(source&63) | 1<<(source>>6&63) | 1<<(source>>12&63) | 1<<(source>>18&63)
}

func (s sieve) passes(source Source) bool {
	word, mask := s.place(source)
	return len(s) == 0 || s[word]&mask == mask
}

// Names reports whether a run of claims has a teller of any of some sources, which are in order.
// For a source that it lacks, it mostly reads only its head.
func (r *Run) Names(sources []Source) (bool, error) {
	if len(sources) == 0 {
		return false, nil
	}
	if h, err := r.readHead(); err != nil || !slices.ContainsFunc(sources, h.sources.passes) {
		return false, err
	}
	return r.HasTeller(func(t *record.Teller) bool {
		_, found := slices.BinarySearch(sources, SourceOf(t.Network, t.Source))
		return found
	})
}
