package picture

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"math/rand/v2"
)

// An index is a hash table of ids whose keys live elsewhere. It takes about 7
// bytes an entry, where a map would hold every key a second time. Methods that
// move entries take hashOf, which returns the hash of an id's key.
type index struct {
	cells []uint32 // an id plus one, or zero; linear probing; a power of two long
	count int
}

// Hashes are seeded so that no sender can choose names that collide. They only
// place entries, and reach no answer.
var (
	textSeed   = maphash.MakeSeed()
	numberSeed = rand.Uint64()
)

func hashText(s string) uint32 { return uint32(maphash.String(textSeed, s)) }

func hashNumber(n uint64) uint32 {
	hi, lo := bits.Mul64(n^numberSeed, 0x9e3779b97f4a7c15)
	return uint32((hi ^ lo) * 0xbf58476d1ce4e5b9 >> 32)
}

// candidates yields every id whose key has this hash, and perhaps some others.
func (x *index) candidates(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		mask := uint32(len(x.cells) - 1)
		for at := hash; x.count > 0 && x.cells[at&mask] != 0 && yield(x.cells[at&mask]-1); {
			at++
		}
	}
}

func (x *index) insert(id uint32, hashOf func(uint32) uint32) {
	if x.count++; x.count*4 > len(x.cells)*3 {
		old := x.cells
		x.cells = make([]uint32, max(16, 2*len(old)))
		for _, cell := range old {
			if cell != 0 {
				x.cells[x.seek(hashOf(cell-1), 0)] = cell
			}
		}
	}
	x.cells[x.seek(hashOf(id), 0)] = id + 1
}

// seek returns the place of the first such cell from the hash's own place on.
func (x *index) seek(hash, cell uint32) uint32 {
	mask := uint32(len(x.cells) - 1)
	for x.cells[hash&mask] != cell {
		hash++
	}
	return hash & mask
}

// delete removes an id, and closes the gap so that no probe stops short.
func (x *index) delete(id uint32, hashOf func(uint32) uint32) {
	mask := uint32(len(x.cells) - 1)
	gap := x.seek(hashOf(id), id+1)
	for at := (gap + 1) & mask; x.cells[at] != 0; at = (at + 1) & mask {
		if (at-hashOf(x.cells[at]-1))&mask >= (at-gap)&mask {
			x.cells[gap], gap = x.cells[at], at
		}
	}
	x.cells[gap] = 0
	x.count--
}
