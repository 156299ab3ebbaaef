package query_test

import (
	"testing"

	"entente/internal/query"
	"entente/internal/record"
)

func TestASourceThatPollsABulletinWakesTheFeedOnlyTwice(t *testing.T) {
	withNetwork(t, func(n *network) {
		var req query.ChangesRequest
		sent := 0
		for range 6 {
			r := n.report("poller", 2, "road/1", "closed")
			r.Extra = &record.Extra{Bulletin: "urn:bulletin:dot:5"}
			n.save(r)
			changes := n.poll(req)
			req.Cursor, sent = changes.Cursor, sent+len(changes.Facts)
		}
		if sent != 2 {
			n.Errorf("the fact was sent %d times", sent)
		}
	})
}
