package gossip

import (
	"time"

	"example.org/entente/internal/cluster/metadata"
)

// leaseAmong is longer in a large network, where a renewal takes many calls.
func leaseAmong(stores int) time.Duration {
	const least, most, perStore = 1500 * time.Millisecond, 4 * time.Second, 10 * time.Millisecond
	return min(least+time.Duration(stores)*perStore, most)
}

// Lease is how long a store may act on the documents of a majority of the stores after it began to take them.
// It goes by the smallest map in use, since a publisher may know of no other.
func (b *Board) Lease() time.Duration {
	var fewest int
	for i, m := range b.State().MapsInUse() {
		if i == 0 || len(m.Stores) < fewest {
			fewest = len(m.Stores)
		}
	}
	return leaseAmong(fewest)
}

// longestLease is what a publisher waits out. A store that is cut off may know only the largest of the maps.
func longestLease(states ...*metadata.State) time.Duration {
	var most int
	for _, m := range homeMaps(states...) {
		most = max(most, len(m.Stores))
	}
	return leaseAmong(most)
}
