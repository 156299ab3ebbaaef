package store_test

import (
	"slices"
	"testing"
	"time"

	"entente/internal/platform/alarm"
	"entente/internal/testkit/knownissue"
)

func TestADrainedStoreThatCannotHandOverIsAmongTheAlarms(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 4)
		w.boot()
		n.populate(5)
		drained := n.stores[3]
		drained.stop()
		n.stores = n.stores[:3]
		n.add(0, drained.name)
		n.settle(2)
		n.stores[1].stop()
		n.stores[2].stop()
		n.stores = n.stores[:1]
		n.launch(drained, n.stores[0].Board.State().Documents())
		defer drained.stop()
		isStuck := func(a alarm.Alarm) bool { return a.Kind == "not_handed_over" }
		time.Sleep(6 * time.Minute)
		if !slices.ContainsFunc(drained.Alarms.List(), isStuck) {
			w.Fatalf("the drained store's own alarms are %v", drained.Alarms.List())
		}
		listed, err := n.api().Alarms(w.Context())
		w.must(err)
		knownissue.Shows(w.T, "former-stores-alarms-are-unlisted", !slices.ContainsFunc(listed.Alarms, isStuck), "%d other alarms are listed", len(listed.Alarms))
	})
}
