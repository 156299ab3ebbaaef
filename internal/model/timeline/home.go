package timeline

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
)

// HomeDigest stands for all that orders one network's own stamps: its home crossings and its caps.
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
	}
	return [sha256.Size]byte(hash.Sum(nil))
}
