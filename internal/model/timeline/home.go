package timeline

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
)

// HomeDigest stands for all that orders one network's own stamps: its home crossings, its caps and the time that it has lost.
func (o *Order) HomeDigest(network string) [sha256.Size]byte {
	hash := sha256.New()
	if o != nil {
		for _, era := range slices.SortedFunc(maps.Keys(o.home), EraKey.compare) {
			for _, c := range o.home[era] {
				if c.A == era && era.Network == network {
					fmt.Fprintf(hash, "crossing %d %d %d %d %d %d %t\n", c.A.Era, c.B.Era, c.Sent, c.Back, c.Earliest, c.Latest, c.OneWay)
				}
			}
		}
		for _, era := range slices.SortedFunc(maps.Keys(o.caps), EraKey.compare) {
			if era.Network == network {
				fmt.Fprintf(hash, "cap %d %d\n", era.Era, o.caps[era])
			}
		}
		for _, s := range o.stalls[network] {
			at := s.instant()
			fmt.Fprintf(hash, "lost %d %d %d %d\n", at.Era, at.MS, s.Since, s.ms)
		}
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// A Home is an era as the others of its own network relate to it. It gives the same floors as a Relation, but all
// those from one era lie in one array, and a fact of an old network asks for hundreds. The zero Home is related to none.
type Home struct {
	node *eraNode
	rank int
}

// Home returns that of an era.
func (o *Order) Home(era EraKey) Home {
	if o == nil || o.eras[era] == nil {
		return Home{}
	}
	return Home{o.eras[era], o.eras[era].rank}
}

// Floor is Order.Floor, to another era of the same network and Order.
func (from Home) Floor(t int64, to Home) (int64, bool) {
	if from.node == nil || to.node == nil {
		return 0, false
	}
	p := from.node.homeFloors()[to.rank]
	if p == noPoint {
		return 0, false
	}
	return p.floor(clamped(t)), true
}
