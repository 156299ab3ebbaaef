package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/tool/admin"
)

func TestAPartitionThatIsDownFromTheStartHoldsUpNoOtherRead(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 7)
		w.must(admin.Agree(nil, n.operator))
		m := n.operator.State.LatestMap()
		absent := m.Replicas(record.PartitionOf("road/0"))[1:]
		n.stores = slices.DeleteFunc(n.stores, func(s *machine) bool { return slices.Contains(absent, s.name) })
		for _, s := range n.stores {
			n.launch(s, n.operator.State.Documents())
		}
		time.Sleep(30 * time.Second)
		thing := "road/0"
		for i := 1; slices.ContainsFunc(absent, func(name string) bool { return m.Holds(name, record.PartitionOf(thing)) }); i++ {
			thing = fmt.Sprint("road/", i)
		}
		n.save(n.report("crew", 2, thing, "open"))
		ctx, cancel := context.WithTimeout(n.Context(), 20*time.Second)
		defer cancel()
		_, err := n.api().Fact(ctx, thing, "status")
		knownissue.Shows(n, "dead-partition-from-the-start", err != nil, "the read gave %v", err)
	})
}
