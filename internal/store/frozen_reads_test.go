package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestStoresThatWereFrozenTogetherShowNoOverdueRoadAsClear(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		time.Sleep(10 * time.Second)
		var roads []string
		for i := range 40 {
			roads = append(roads, fmt.Sprint("road/", i))
			n.save(n.report("crew", 4, roads[i], "open"))
		}
		time.Sleep(3 * time.Second)
		for _, m := range n.stores[:3] {
			m.leapt.Add(int64(13 * time.Hour))
		}
		for _, m := range n.stores[3:] {
			// So each hears first from the other.
			m.gate.Store(new(func(r *http.Request) error { //nolint:unparam // a gate may refuse, and this one only delays
				if !slices.ContainsFunc(n.stores[3:], func(other *machine) bool { return strings.Contains(r.URL.Host, other.name) }) {
					time.Sleep(100 * time.Millisecond)
				}
				return nil
			}))
		}
		var reads sync.WaitGroup
		for _, road := range roads {
			reads.Go(func() {
				if fact, err := n.at(n.stores[4]).Fact(w.Context(), road, "status"); err == nil && fact.Clear {
					w.Errorf("%s is clear after 13 hours", road)
				}
			})
		}
		reads.Wait()
	})
}
