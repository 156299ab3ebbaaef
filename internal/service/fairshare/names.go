package fairshare

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/budget"
)

// RoomForName reports whether a source of home may bring a new boot or witness. One that has many may not take
// its network's names, which need all bytes, to where a partner with the same budget would stop importing, nor take the last of that room.
func RoomForName(b *budget.Budget, network, source string, all int64) bool {
	const timesWhatIsLeft = 8
	most, partner := b.ForNames()
	own, left := min(record.Footprint(network, source), all), partner/10*9-all
	return own < leastShare || own < most && own/timesWhatIsLeft < left
}
