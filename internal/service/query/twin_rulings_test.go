package query_test

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/query"
)

// No store holds every partition, so each must ask the others what a ruling names.
func TestRuledTwinsAreReadAtEveryStore(t *testing.T) {
	withNetwork(t, func(n *network) {
		const pairs = 12
		for i := range pairs {
			closure, ruling := n.report("crew", 2, fmt.Sprint("road/A", i), "closed"), n.report("chief", 4, fmt.Sprint("road/a", i), "open")
			weighed := []record.ID{closure.ID()}[:i%2]
			ruling.Teller = record.Intern("norvale", "chief", record.RulingBoot, "Roads", treaty.ExampleLevel("norvale", 4))
			ruling.Extra = &record.Extra{Ruling: record.NewRulingUnder(0, weighed, 0)}
			n.save(closure, ruling)
		}
		for i := range n.Stores {
			if page := must(n.reader(i).Escalated(n.Context(), query.ListRequest{}))(n); page.Total != pairs/2 {
				t.Errorf("%s queues %d of %d ruled twins, of which half were weighed", storeName(i), page.Total, pairs)
			}
		}
	})
}
