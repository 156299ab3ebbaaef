package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
)

// The store that keeps the journal is away while the link is cut from 20 s to 40 s. Another takes over, and then it is back.
func TestACutThatTwoStoresFollowIsOneMerge(t *testing.T) {
	for _, away := range [][2]time.Duration{{5, 30}, {5, 60}, {30, 60}} {
		t.Run(fmt.Sprintf("from %d s to %d s", away[0], away[1]), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(3)
				first := a.stores[0].Board.State().Map(a.name).Replicas(0)[0]
				keeper := a.stores[slices.IndexFunc(a.stores, func(m *machine) bool { return m.name == first })]
				for cuts := 1; cuts <= 2; cuts++ {
					road := fmt.Sprint("road/", cuts)
					b.save(b.report("crew", 2, road, "closed"))
					time.Sleep(10 * time.Second)
					time.AfterFunc(away[0]*time.Second, func() { a.isolate(keeper, memnet.Reset) })
					time.AfterFunc(away[1]*time.Second, func() { a.isolate(keeper, memnet.Whole) })
					time.Sleep(20 * time.Second)
					w.cut(a, b, memnet.Reset)
					b.save(b.report("crew", 2, road, "open"))
					time.Sleep(20 * time.Second)
					w.cut(a, b, memnet.Whole)
					time.Sleep(45 * time.Second)
					page, err := a.api().Merges(w.Context())
					w.must(err)
					cleared := 0
					for i, m := range page.Merges {
						if m.Ended == nil || i > 0 && m.Ended.After(page.Merges[i-1].Began) {
							w.Fatalf("after %d cuts the merges are %+v", cuts, page.Merges)
						}
						changes, err := a.api().MergeChanges(w.Context(), m.ID, nil)
						w.must(err)
						cleared += int(changes.Counts[answer.ChangeCleared])
					}
					if cleared != cuts {
						w.Fatalf("the merges %+v cleared %d of %d roads", page.Merges, cleared, cuts)
					}
				}
			})
		})
	}
}
