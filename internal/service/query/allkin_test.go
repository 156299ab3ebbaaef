package query_test

import (
	"fmt"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

func TestNoDoubtIsLostAmongManyTwins(t *testing.T) {
	withNetwork(t, func(n *network) {
		const pairs, doubted = 4000, 400
		var records []record.Record
		for i := range pairs {
			value := "open"
			if i < doubted {
				value = "closed"
			}
			records = append(records, n.report("office", 2, fmt.Sprint("road/a", i), "open"), n.report("crew", 2, fmt.Sprint("road/A", i), value))
		}
		n.save(records...)
		r, ctx := n.reader(0), n.Context()
		queued := func(facts map[answer.Key]answer.Summary) (count int64) {
			for _, s := range facts {
				if s.Rank > 0 {
					count++
				}
			}
			return count
		}
		followed := map[answer.Key]answer.Summary{}
		for changes := (answer.Changes{More: true}); changes.More; {
			changes = must(r.Changes(ctx, query.ChangesRequest{Cursor: changes.Cursor, Limit: 1000}))(n)
			for _, s := range changes.Facts {
				followed[s.Key] = s
			}
		}
		for way, count := range map[string]int64{
			"queue":  must(r.Escalated(ctx, query.ListRequest{}))(n).Total,
			"status": must(r.Status(ctx, query.StatusRequest{}))(n).Contested,
			"export": queued(n.export(0)),
			"feed":   queued(followed),
		} {
			if count != doubted {
				n.Errorf("the %s has %d queued", way, count)
			}
		}
	})
}
