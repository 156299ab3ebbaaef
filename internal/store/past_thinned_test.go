package store_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// A closure comes while its partition is due no checkpoint. The partner lifts it during a cut.
func TestAMergeListsTheLiftingOfAClosureThatHadNoCheckpoint(t *testing.T) {
	for name, c := range map[string]struct {
		down string
		cut  memnet.Cut
	}{
		"all up":       {"", memnet.Reset},
		"silent":       {"", memnet.Silent},
		"journal down": {"journal", memnet.Reset},
		"another down": {"another", memnet.Reset},
		"its own down": {"road", memnet.Reset},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(5)
				down, p := a.storesToStop(c.down)
				var roads []string
				for i := 0; len(roads) < 4; i++ {
					if road := fmt.Sprint("road/", i); record.PartitionOf(road) == p {
						roads = append(roads, road)
					}
				}
				busy, liftedAtOnce, liftedLater, neverSeenClosed := roads[0], roads[1], roads[2], roads[3]
				time.Sleep(10 * time.Second)
				for range 12 {
					b.save(b.report("crew", 2, busy, "open"))
					time.Sleep(1500 * time.Millisecond)
				}
				b.save(b.report("crew", 2, liftedAtOnce, "closed"), b.report("crew", 2, liftedLater, "closed"))
				time.Sleep(2 * time.Second)
				if !a.fact(liftedAtOnce).Hazard || !a.fact(liftedLater).Hazard {
					w.Fatal("the closures have not come")
				}
				for _, m := range down {
					m.stop()
				}
				time.Sleep(3 * time.Second)
				w.cut(a, b, c.cut)
				b.save(b.report("crew", 2, liftedAtOnce, "open"))
				time.Sleep(10 * time.Second)
				b.save(b.report("crew", 2, liftedLater, "open"), b.report("crew", 2, neverSeenClosed, "closed"))
				time.Sleep(5 * time.Second)
				b.save(b.report("crew", 2, neverSeenClosed, "open"))
				w.cut(a, b, memnet.Whole)
				time.Sleep(30 * time.Second)
				for _, m := range down {
					a.launch(m, a.operator.State.Documents())
				}
				time.Sleep(15 * time.Second)
				want := map[string]string{liftedAtOnce: answer.ChangeCleared, liftedLater: answer.ChangeCleared, neverSeenClosed: answer.ChangeNew}
				if m, changes := a.lastMerge(time.Time{}); !maps.Equal(changes, want) {
					w.Errorf("the merge %+v changed %v, want %v", m, changes, want)
				}
			})
		})
	}
}

// storesToStop returns two stores and a partition for a road, such that of the journal's and the road's only the one named loses its majority.
func (n *network) storesToStop(whose string) ([]*machine, record.Partition) {
	if whose == "" {
		return nil, 1
	}
	replicas := n.stores[0].Board.State().Map(n.name).Replicas
	for _, lost := range record.AllPartitions() {
		isDown := func(name string) bool { return slices.Contains(replicas(lost)[:2], name) }
		fails := func(p record.Partition) bool { return len(slices.DeleteFunc(slices.Clone(replicas(p)), isDown)) < 2 }
		for _, p := range record.AllPartitions()[1:] {
			if fails(0) == (whose == "journal") && fails(p) == (whose == "road") {
				return slices.DeleteFunc(slices.Clone(n.stores), func(m *machine) bool { return !isDown(m.name) }), p
			}
		}
	}
	n.Fatal("no two stores will do")
	return nil, 0
}
