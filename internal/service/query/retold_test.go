package query_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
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
