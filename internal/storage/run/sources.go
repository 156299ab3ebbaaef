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

func sieveOf(tellers []*record.Teller) sieve {
	const sourcesPerWord = 6
	// A source may have many tellers, whose names are dear to reach.
	var sources []Source
	met := make(map[uint32]struct{}, min(len(tellers), 1<<12))
	for _, t := range tellers {
		if _, ok := met[t.Witness]; !ok {
			met[t.Witness], sources = struct{}{}, append(sources, SourceOf(t.Network, t.Source))
		}
	}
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
