package ingest_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAnAllClearWhoseClosureAStoreKeeps(t *testing.T) {
	withNetwork(t, func(n *network) {
		secret, open, closed := n.report("scout", 2, "substation/4", "damaged"), n.report("crew", 2, "bridge/1", "open"), n.report("crew", 2, "bridge/1", "closed")
		secret.HomeOnly = true
		n.save(secret)
		closed.Extra = &record.Extra{Cites: `"` + secret.ID().String() + `"`}
		n.write(1, open)
		n.write(2, closed)
		shared := n.abroad("bridge/1")
		knownissue.Shows(t, "all-clear-outlives-a-kept-closure", len(shared) == 1 && shared[0].Value == open.Value, "the partner gets only %+v", shared)
	})
}
