package store_test

import (
	"slices"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
)

func TestASavedRulingIsAnsweredThoughALinkedIDCannotBeRead(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.found("norvale", 7)
		w.boot()
		m := a.stores[0].Store.Board.State().Map("norvale")
		far := record.PartitionsWhere(func(p record.Partition) bool { return !slices.Contains(m.Replicas(p), a.stores[0].name) })[0]
		isDead := func(name string) bool { return slices.Contains(m.Replicas(far)[:2], name) }
		near := record.PartitionsWhere(func(p record.Partition) bool { return !slices.ContainsFunc(m.Replicas(p), isDead) })[0]
		pair, officer := []string{thingsOfPartition(near, "bridge", 1)[0], thingsOfPartition(far, "bridge", 1)[0]}, a.officer()
		closure := a.report("crew", 2, pair[0], "closed")
		a.save(closure)
		_, err := officer.Same(w.Context(), client.Statement{Say: "same", Pairs: [][]string{pair}})
		w.must(err)
		stopAndWait(slices.DeleteFunc(slices.Clone(a.stores), func(s *machine) bool { return !isDead(s.name) }))
		ruled, err := officer.Rule(w.Context(), client.Decision{
			Thing: pair[0], Attribute: "status", Value: new(client.Text("open")), Reason: "inspected", Weighed: []client.ID{closure.ID()},
		})
		if w.must(err); ruled.ID == (client.ID{}) || ruled.Clear || ruled.Warning == "" {
			w.Errorf("it gave %+v", ruled)
		}
	})
}
