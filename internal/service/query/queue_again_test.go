package query_test

import (
	"testing"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/service/query"
)

func TestANewConflictIsNotPutOffWithTheLast(t *testing.T) {
	withNetwork(t, func(n *network) {
		r := n.reader(0)
		n.save(n.report("crew", 2, "bridge/x", "open"), n.report("police", 2, "bridge/x", "closed"))
		e := must(r.Queue(n.Context(), query.QueueRequest{}))(n).Facts[0]
		must(r.Assignments.Assign(n.Context(), "ada", apitypes.Assign{Action: "put-off", Entries: []apitypes.AssignEntry{{Thing: e.Thing, Attribute: e.Attribute, Mark: e.Mark}}}))(n)
		n.save(n.report("police", 2, "bridge/x", "open"))
		n.save(n.report("police", 2, "bridge/x", "closed"))
		if q := must(r.Queue(n.Context(), query.QueueRequest{}))(n); q.Total != 1 {
			n.Errorf("the queue has %d entries, and hides %+v", q.Total, q.Hidden)
		}
	})
}
