package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
)

func TestAReadOfAgreedIDsNeedsThemAll(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		const near = "road/0"
		var far string
		var others []*machine
		for i := 1; len(others) < 2; i++ {
			far = fmt.Sprint("road/", i)
			others = slices.DeleteFunc(a.replicasOf(far), func(m *machine) bool { return slices.Contains(a.replicasOf(near), m) })
		}
		a.save(a.report("crew", 2, near, "restricted"), a.report("engineer", 4, far, "closed"))
		for _, n := range []*network{a, b} {
			n.sayOf(n.officer(), "same", near, far)
		}
		time.Sleep(5 * time.Second)
		if got := a.fact(near).Value.Text; got != "closed" {
			w.Fatalf("the agreed ids are %s", got)
		}
		for _, m := range others {
			m.stop()
		}
		time.Sleep(5 * time.Second)
		api := a.at(a.replicasOf(near)[0])
		if fact, err := api.Fact(w.Context(), near, "status"); err == nil {
			w.Errorf("without the other id, a default read gives %+v", fact.Summary)
		}
		fact, err := api.Fact(w.Context(), near, "status", client.Stale())
		if w.must(err); !fact.Stale || fact.Clear {
			w.Errorf("a stale read gives %+v with %+v", fact.Summary, fact.Freshness)
		}
	})
}
