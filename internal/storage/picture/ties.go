package picture

import (
	"math/bits"
	"slices"
	"unsafe"

	"example.org/entente/internal/model/verdict"
)

// A tieIndex finds frozen claims by their ties. It is a chained hash table, in under half the room of a map of lists.
type tieIndex struct {
	chains []int32 // one more than the place of each one's first link
	links  []link
}

type link struct {
	tie         verdict.Tie // zero once it has been removed
	claim, next int32
}

func (x *tieIndex) bytes() int { return 4*len(x.chains) + cap(x.links)*int(unsafe.Sizeof(link{})) }

func (x *tieIndex) chain(tie verdict.Tie) *int32 { return &x.chains[int(tie>>1)&(len(x.chains)-1)] }

// grow makes room for about n more claims.
func (x *tieIndex) grow(n int) {
	if x.links = slices.Grow(x.links, n); x.chains != nil && len(x.links)+n <= 2*len(x.chains) {
		return
	}
	links := x.links
	x.chains, x.links = make([]int32, 1<<bits.Len(uint(len(links)+n)/2)), links[:0]
	for _, l := range links {
		x.add(l.tie, l.claim)
	}
}

func (x *tieIndex) add(tie verdict.Tie, claim int32) {
	if tie != 0 {
		first := x.chain(tie)
		x.links = append(x.links, link{tie, claim, *first})
		*first = int32(len(x.links))
	}
}

// remove yields the claims that have a tie, which it then forgets.
func (x *tieIndex) remove(tie verdict.Tie, yield func(claim int32)) {
	if tie == 0 || x.chains == nil {
		return
	}
	for at := x.chain(tie); *at > 0; {
		if l := &x.links[*at-1]; l.tie == tie {
			*at, l.tie = l.next, 0
			yield(l.claim)
		} else {
			at = &l.next
		}
	}
}
