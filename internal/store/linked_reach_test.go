package store_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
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

// Two stores of five die. The model is each list from before that: it stands just if both ids of its pair keep a majority.
func TestAListOfOneThingNeedsOnlyThePartitionsThatItLeadsTo(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.found("norvale", 5)
		w.boot()
		const pairs = 12
		id := func(n int) string { return fmt.Sprint("road/", n) }
		for n := range pairs {
			a.save(a.report("crew", 2, id(n), "open"), a.report("engineer", 4, id(n+pairs), []string{"closed", "open"}[n%2]))
			a.saveLinks([2]string{id(n), id(n + pairs)})
		}
		a.save(a.report("crew", 2, "road/A", "open"), a.report("crew", 2, "road/a", "closed"))
		time.Sleep(5 * time.Second)
		dead := a.replicasOf(id(0))[:2]
		api := a.at(slices.DeleteFunc(slices.Clone(a.stores), func(m *machine) bool { return slices.Contains(dead, m) })[0])
		served := func(thing string) bool {
			return !slices.Contains(a.replicasOf(thing), dead[0]) || !slices.Contains(a.replicasOf(thing), dead[1])
		}
		others, before := map[string]string{"road/A": "road/a"}, map[string][]answer.Summary{}
		for n := range 2 * pairs {
			others[id(n)] = id((n + pairs) % (2 * pairs))
		}
		for thing := range others {
			page, err := api.Facts(w.Context(), client.Param("thing", thing))
			w.must(err)
			before[thing] = page.Facts
		}
		for _, m := range dead {
			m.stop()
		}
		time.Sleep(10 * time.Second)
		answered := 0
		for _, thing := range slices.Sorted(maps.Keys(others)) {
			page, err := api.Facts(w.Context(), client.Param("thing", thing))
			if (err == nil) != (served(thing) && served(others[thing])) {
				w.Errorf("the list of %s gives %v", thing, err)
			} else if err == nil {
				if answered++; page.Stale || !reflect.DeepEqual(page.Facts, before[thing]) {
					w.Errorf("the list of %s is %+v, and was %+v", thing, page, before[thing])
				}
			}
		}
		if answered == 0 {
			w.Error("no pair has kept its majorities")
		}
	})
}
