package logstore

import (
	"hash/maphash"
	"math"
	"slices"
)

// A sketch counts distinct keys by the lowest of their hashes, as in Beyer and others, "On synopses for distinct-value
// estimation under multiset operations" (2007). It is exact below its size, and then errs by about one in the root of that.
type sketch struct {
	size   int
	lowest []uint64 // in order
}

// sketchSeed keeps anyone from choosing keys that go uncounted.
var sketchSeed = maphash.MakeSeed()

// add overwrites its keys.
func (s *sketch) add(keys []uint64) {
	bound, hashes := uint64(math.MaxUint64), keys[:0]
	if len(s.lowest) == s.size {
		bound = s.lowest[s.size-1]
	}
	for _, key := range keys {
		if h := maphash.Comparable(sketchSeed, key); h < bound {
			hashes = append(hashes, h)
		}
	}
	slices.Sort(hashes)
	s.take(slices.Compact(hashes))
}

// join adds the keys of a sketch of the same size.
func (s *sketch) join(other *sketch) { s.take(slices.Clone(other.lowest)) }

func (s *sketch) take(hashes []uint64) {
	s.lowest = withKeys(s.lowest, hashes[:min(len(hashes), s.size)])
	s.lowest = s.lowest[:min(len(s.lowest), s.size)]
}

func (s *sketch) count() int64 {
	if len(s.lowest) < s.size {
		return int64(len(s.lowest))
	}
	return max(int64(s.size), int64(float64(s.size-1)*math.MaxUint64/float64(s.lowest[s.size-1])))
}
