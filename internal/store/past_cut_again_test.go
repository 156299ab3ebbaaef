package store_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// The journal's keeper cannot end a merge until the link has been cut again, and the store that would note a partition at that cut dies.
func TestAMergeThatIsCutAgainListsItsLastChanges(t *testing.T) {
	t.Parallel()
	for seed := range *pastSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 72))
				a, b := w.found("norvale", 5), w.found("tessaly", 1)
				var held atomic.Bool
				a.wrap = func(next http.Handler) http.Handler {
					return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
						if held.Load() && strings.HasSuffix(r.URL.Path, "past/held") {
							http.Error(out, "held up", http.StatusServiceUnavailable)
						} else {
							next.ServeHTTP(out, r)
						}
					})
				}
				w.link(a, b)
				w.boot()
				replicas, p := a.stores[0].Board.State().Map(a.name).Replicas, record.Partition(rng.IntN(record.Partitions))
				for replicas(p)[0] == replicas(0)[0] {
					p++
				}
				leader := a.stores[slices.IndexFunc(a.stores, func(m *machine) bool { return m.name == replicas(p)[0] })]
				roads := thingsOfPartition(p, "road", 4)
				last, later, early, untouched := roads[0], roads[1], roads[2], roads[3]
				time.Sleep(10 * time.Second)
				b.save(b.report("crew", 2, untouched, "closed"))
				time.Sleep(5 * time.Second)
				w.cut(a, b, memnet.Reset)
				time.Sleep(10 * time.Second)
				b.save(b.report("crew", 2, early, "closed"))
				inFirstCut := a.now()
				held.Store(true)
				w.cut(a, b, memnet.Whole)
				b.useUpCheckpoints(p)
				b.save(b.report("crew", 2, last, "closed"))
				w.await(time.Minute, a.holds(counts{b.name: 13}))
				time.Sleep(time.Duration(rng.IntN(2000)) * time.Millisecond)
				w.cut(a, b, memnet.Reset)
				leader.stop()
				time.Sleep(time.Duration(3000+rng.IntN(3000)) * time.Millisecond)
				a.launch(leader, a.operator.State.Documents())
				held.Store(false)
				time.Sleep(15 * time.Second)
				changes := func() (all map[string]answer.Change) {
					merges, err := a.api().Merges(w.Context())
					i := slices.IndexFunc(merges.Merges, func(m answer.Merge) bool { return m.Began.Before(inFirstCut) })
					if w.must(err); i < 0 || merges.Merges[i].Ended == nil {
						w.Fatalf("the merges are %+v", merges.Merges)
					}
					page, err := a.api().MergeChanges(w.Context(), merges.Merges[i].ID, nil)
					w.must(err)
					all = map[string]answer.Change{}
					for _, c := range page.Facts {
						all[c.Thing] = c
					}
					return all
				}
				first := changes()
				_, hasUntouched := first[untouched]
				if first[last].Change != answer.ChangeHazardBegan || first[early].Change != answer.ChangeHazardBegan || first[early].Unsure || hasUntouched {
					w.Errorf("the first merge, which closed %s and then %s, changed %+v", early, last, first)
				}
				b.save(b.report("crew", 2, later, "closed"))
				healed := a.now()
				w.cut(a, b, memnet.Whole)
				if _, second := a.lastMerge(healed); second[later] != answer.ChangeHazardBegan {
					w.Errorf("the second merge changed %v", second)
				}
				if again := changes(); !reflect.DeepEqual(again, first) {
					w.Errorf("the first merge had changed %+v, and now %+v", first, again)
				}
			})
		})
	}
}
