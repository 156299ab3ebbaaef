package store_test

import (
	"slices"
	"testing"
	"time"

	"entente/internal/platform/alarm"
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
		expect := func(when string, want bool) {
			listed, err := n.api().Alarms(w.Context())
			w.must(err)
			if slices.ContainsFunc(listed.Alarms, func(a alarm.Alarm) bool { return a.Kind == "not_handed_over" && a.Subject == drained.name }) != want {
				w.Errorf("%s, the alarms are %v", when, listed.Alarms)
			}
		}
		time.Sleep(6 * time.Minute)
		expect("while it is off", false)
		away := n.stores[1:]
		for _, m := range away {
			m.stop()
		}
		n.stores = n.stores[:1]
		n.launch(drained, n.stores[0].Board.State().Documents())
		defer drained.stop()
		time.Sleep(4 * time.Minute)
		expect("soon after its start", false)
		time.Sleep(2 * time.Minute)
		expect("while it is stuck", true)
		for _, m := range away {
			n.launch(m, n.stores[0].Board.State().Documents())
			defer m.stop()
		}
		time.Sleep(time.Minute)
		expect("once it has handed over", false)
	})
}
