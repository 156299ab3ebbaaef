package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func closedBridge(origin, _ *network) { origin.save(origin.report("crew", 3, "bridge/1", "closed")) }

func opening(seen string) client.Decision {
	return client.Decision{Thing: "bridge/1", Attribute: "status", Value: new(client.Text("open")), Reason: "inspected", Seen: seen}
}

// The closure is seconds older than the summary, so a restatement that its author has not seen could have the same likeness.
func TestARulingOnASummarysNewestEntryHoldsWithTheLinkDown(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(closedBridge)
		officer := n.officer()
		w.cut(origin, n, memnet.Reset)
		time.Sleep(10 * time.Second)
		ruled, err := officer.Rule(w.Context(), opening(n.fact("bridge/1").InputsDigest))
		w.must(err)
		knownissue.Shows(w.T, "ruling-on-a-summary-reopens", !ruled.Clear, "%s", ruled.Sentence)
	})
}
