package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

// A replica whose disk is slow passes reads on, as one does that is behind in a merge.
func TestGuestsComeFromOwnPartitionsWhileAStorePassesReadsOn(t *testing.T) {
	t.Parallel()
	const pairs = 16
	for seed := range *linkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, rng := w.found("norvale", 3+2*int(seed%2)), rand.New(rand.NewPCG(seed, 48))
				var passedOn atomic.Int64
				a.wrap = func(next http.Handler) http.Handler {
					return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
						if asksAfterIDs(r) {
							passedOn.Add(1)
						}
						next.ServeHTTP(out, r)
					})
				}
				w.boot()
				closed := map[string]bool{}
				for n := range pairs {
					ids := [2]string{fmt.Sprint("road/a", n), fmt.Sprint("road/b", n)}
					stamped := a.report("chief", 4, "", "")
					records := []record.Record{sameas.Record(ids[0], ids[1], "same", 1), sameas.Record(ids[1], ids[0], "same", 1)}
					for i := range records {
						records[i].Teller, records[i].Stamp = stamped.Teller, stamped.Stamp
					}
					for _, m := range a.stores {
						m.disk.SetSyncTime(time.Duration(min(rng.IntN(4), 1)) * 700 * time.Millisecond)
					}
					a.save(append(records, a.report("crew", 2, ids[rng.IntN(2)], "closed"))...)
					closed[ids[0]], closed[ids[1]] = true, true

					want, filter := closed, client.Limit(100)
					if one := ids[rng.IntN(2)]; rng.IntN(2) == 0 {
						want, filter = map[string]bool{one: true}, client.Param("thing", one)
					}
					page, err := a.at(a.stores[rng.IntN(len(a.stores))]).Facts(w.Context(), filter)
					w.must(err)
					got := map[string]bool{}
					for _, f := range page.Facts {
						got[f.Thing] = f.Hazard
					}
					if !maps.Equal(got, want) {
						w.Fatalf("list %d has the hazards %v, want %v", n, got, want)
					}
				}
				if len(a.stores) == 3 && passedOn.Load() > 0 {
					w.Errorf("stores that hold every partition asked others for claims or labels %d times", passedOn.Load())
				}
			})
		})
	}
}
