package node

import (
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

// stopWithheld breaks off the calls of each partner from which more is now withheld. A store hands over megabytes at once,
// which may take minutes to cross. It does so again once every store has the rule, or has lost its lease.
func (n *Node) stopWithheld(was, now *metadata.State) {
	for _, reader := range now.Others() {
		newlyWithholds := func(origin string) bool {
			return slices.ContainsFunc(now.Sharing().Withheld(origin, reader), func(kind string) bool { return !was.Sharing().Withholds(origin, kind, reader) })
		}
		if newlyWithholds(now.Home()) || slices.ContainsFunc(now.Others(), newlyWithholds) {
			n.Gateway.BreakOff(reader)
			time.AfterFunc(2*n.Board.Lease(), func() { n.Gateway.BreakOff(reader) })
		}
	}
}
