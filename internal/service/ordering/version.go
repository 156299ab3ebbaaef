// Package ordering puts in one order the changes of state that is replaced: links, areas, assignments, webhooks and codes.
//
// A change is dated by when it was asked for, and not by when a store gets round to it. It goes above all that its
// store saw. Of two that did not see each other, the one after the later loss stands, and then the one of the later date.
// A change that was held up, and finds a later one in its way, is refused. README.md states the rules.
package ordering

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/cluster/metadata"
)

// A Version is a change's place in the order: its date in Unix milliseconds, plus the Unix second of the last loss before it,
// shifted by lossShift. Earlier releases counted from one, so all that they saved comes first.
type Version uint64

// lossShift makes each second between two losses outweigh 35 minutes of a clock's error.
const lossShift = 21

func versionAt(loss, date time.Time) Version {
	return Version(max(loss.Unix(), 0)<<lossShift + max(date.UnixMilli(), 0))
}

// SinceLoss returns the least Version of a change that was made since the last declared loss.
func SinceLoss(state *metadata.State) (least Version) {
	for _, l := range state.Losses() {
		least = max(least, versionAt(l.Date(), l.Date()))
	}
	return least
}

// generationAt is versionAt in the 32 bits that every release reads of a statement on two ids. The top bit says
// that there has been a loss. The rest are seconds since 2000: those of the date, or their mean with those of the loss.
func generationAt(loss, date time.Time) uint32 {
	const year2000, afterLoss, roomToCount = 946_684_800, 1 << 31, 1 << 24
	seconds := func(t time.Time) uint32 { return uint32(min(max(t.Unix()-year2000, 0), afterLoss-roomToCount)) }
	if loss.IsZero() {
		return seconds(date)
	}
	return afterLoss + (seconds(loss)+max(seconds(loss), seconds(date)))/2
}

// LastLoss names the last declared loss, or is "" if there has been none. What was saved after another
// may have been ended by a change that is lost. A restore that brings word of earlier losses leaves it as it is.
func LastLoss(state *metadata.State) string {
	if len(state.Losses()) == 0 {
		return ""
	}
	last := slices.MaxFunc(state.Losses(), func(a, b metadata.Loss) int { return a.Date().Compare(b.Date()) })
	return strconv.FormatUint(xxh3.HashString(strings.Join(slices.Sorted(slices.Values(last.Disks)), " ")), 36)
}
