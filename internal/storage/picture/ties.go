package picture

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"example.org/entente/internal/model/verdict"
)

// A tieTable finds claims by their ties. It is sorted numbers of one width, each the high bits of
// a tie above a claim's place. The fewer the claims, the fewer bits are kept: a chance match only revives a claim.
type tieTable struct {
	bytes            []byte // with room after the last for a whole word
	width, placeBits int
}

const tieSlack = 7

// tieTableOf takes the bytes of a table for so many claims.
func tieTableOf(bytes []byte, claims int) tieTable {
	const spareBits = 12 // so one search in 4,096 meets a chance match
	placeBits := bits.Len(uint(claims - 1))
	return tieTable{bytes, min(8, (placeBits+min(32, placeBits+spareBits)+7)/8), placeBits}
}

func (t *tieTable) len() int { return max(0, len(t.bytes)-tieSlack) / t.width }

func (t *tieTable) at(n int) uint64 {
	return binary.BigEndian.Uint64(t.bytes[n*t.width:]) >> (64 - 8*t.width)
}

func (t *tieTable) link(tie verdict.Tie, place int) uint64 {
	return uint64(tie)<<32>>(64-8*t.width+t.placeBits)<<t.placeBits | uint64(place)
}

func (t *tieTable) place(link uint64) int { return int(link & (1<<t.placeBits - 1)) }

// find yields the places of the claims that may have a tie, and returns their number.
func (t *tieTable) find(tie verdict.Tie, yield func(place int)) (found int) {
	least, n := t.link(tie, 0), t.len()
	from := 0
	for to := n; from < to; {
		if middle := (from + to) / 2; t.at(middle) < least {
			from = middle + 1
		} else {
			to = middle
		}
	}
	for ; from+found < n && (t.at(from+found)^least)>>t.placeBits == 0; found++ {
		yield(t.place(t.at(from + found)))
	}
	return found
}

// with returns the bytes of a table that has some more links, which it sorts, and those of the places that are kept.
func (t *tieTable) with(links []uint64, kept func(place int) bool) []byte {
	slices.Sort(links)
	bytes := make([]byte, 0, (t.len()+len(links))*t.width+tieSlack)
	add := func(link uint64) {
		bytes = binary.BigEndian.AppendUint64(bytes, link<<(64-8*t.width))[:len(bytes)+t.width]
	}
	for n := range t.len() {
		if old := t.at(n); kept(t.place(old)) {
			for ; len(links) > 0 && links[0] < old; links = links[1:] {
				add(links[0])
			}
			add(old)
		}
	}
	for _, link := range links {
		add(link)
	}
	return bytes[:len(bytes)+tieSlack]
}

// A tieSieve tells of most ties that none of some tables has them. It has a bit for each value of a tie's high bits. The zero sieve tells nothing.
type tieSieve struct {
	words   []uint64
	lowBits int
}

func newTieSieve(links int) tieSieve {
	highBits := min(bits.Len(uint(links))+6, 28)
	return tieSieve{make([]uint64, 1<<highBits/64), 32 - highBits}
}

// add takes every tie for which a table would find a claim.
func (s *tieSieve) add(t *tieTable) {
	keptBits := 8*t.width - t.placeBits
	for n := range t.len() {
		least := t.at(n) >> t.placeBits << (64 - keptBits)
		for bit, last := least>>(32+s.lowBits), (least|math.MaxUint64>>keptBits)>>(32+s.lowBits); bit <= last; bit++ {
			s.words[bit/64] |= 1 << (bit % 64)
		}
	}
}

func (s *tieSieve) lacks(tie verdict.Tie) bool {
	bit := uint32(tie) >> s.lowBits
	return s.words != nil && s.words[bit/64]>>(bit%64)&1 == 0
}
