package store_test

import (
	"bytes"
	"testing"
	"time"

	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func TestARelayThatHasNotHeardOfAPausePassesNothingOn(t *testing.T) {
	inWorld(t, func(w *world) {
		a, relay, paused := w.triangle()
		w.cut(a, paused, memnet.Reset)
		w.cut(relay, paused, memnet.Reset)
		a.populate(5)
		w.await(time.Minute, relay.holds(counts{a.name: 5}))
		w.cut(a, relay, memnet.Reset)
		a.publish(a.state().NewPause(a.operator.Root, paused.name, true))
		w.cut(relay, paused, memnet.Whole)
		time.Sleep(time.Minute)
		held := paused.status().Observations[a.name]
		knownissue.Limit(w.T, "pauses-leak", held > 0, "%d reports have reached it since the pause", held)
	})
}

func TestADiskDoesNotGiveAwayAHomeOnlyReport(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		const secret = "the key is under the mat"
		r := n.report("crew", 2, thing, secret)
		r.HomeOnly = true
		n.save(r)
		var telling []string
		for name, file := range n.stores[0].disk.Copy() {
			if bytes.Contains(file, []byte(secret)) {
				telling = append(telling, name)
			}
		}
		knownissue.Shows(w.T, "disks-in-the-clear", len(telling) > 0, "it can be read in %v", telling)
	})
}
