package fleet

import (
	"testing"

	"example.org/entente/internal/testkit/storm"
)

func TestTrafficIsOnTheNetworksOwnIDs(t *testing.T) {
	t.Parallel()
	for network := range 2 {
		w := storm.Config{Seed: 1, Network: network, Things: 500, Sources: 20, Observations: 100, Linked: 1}.With(storm.Field)
		own, n := map[string]bool{}, 0
		for thing := range w.Things {
			own[w.IDIn(network, w.ThingName(thing))] = true
		}
		for o := range Aftermath(w, 3) {
			if !own[o.Thing] {
				t.Fatalf("network %d has no %s", network, o.Thing)
			} else if n++; n == 1000 {
				break
			}
		}
	}
}
