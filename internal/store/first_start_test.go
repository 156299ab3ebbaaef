package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/tool/admin"
)

// readBesideADeadPartition starts all but two replicas of one partition, and reads an all-clear in another.
func (n *network) readBesideADeadPartition() (isClear bool, _ error) {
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
	n.save(n.report("crew", 4, thing, "open"))
	ctx, cancel := context.WithTimeout(n.Context(), 20*time.Second)
	defer cancel()
	fact, err := n.api().Fact(ctx, thing, "status")
	return err == nil && fact.Clear, err
}

func TestAPartitionThatIsDownFromTheStartHoldsUpNoOtherRead(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 7)
		w.must(admin.Agree(nil, n.operator))
		if isClear, err := n.readBesideADeadPartition(); !isClear {
			w.Errorf("the road is not clear, with the error %v", err)
		}
	})
}

// The dead partition may hold a closure of the same road in another spelling, to which nothing points.
func TestAPartitionThatIsDownFromAnUpgradeHoldsUpNoOtherRead(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 7)
		w.boot()
		time.Sleep(10 * time.Second)
		n.halt()
		for _, m := range n.stores {
			w.must(host.WriteFile(m.disk.Mount(), "spellings", nil))
		}
		isClear, err := n.readBesideADeadPartition()
		if isClear {
			w.Error("the road is clear")
		}
		knownissue.Shows(n, "dead-partition-from-an-upgrade", err != nil, "the read gave %v", err)
	})
}
