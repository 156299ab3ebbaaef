package timekeeper

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

// The networks are in a row. Those in the middle step their clocks as they like, and links come and go.
func TestARelayCannotBendTheOrderOfTheNetworksAtItsSides(t *testing.T) {
	t.Parallel()
	seeds := uint64(20)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 7))
		simulate(t, seed, []int{1, 1, 1, 1}[:3+seed%2], func(w *world) {
			last := len(w.sites) - 1
			a, b := w.sites[0].stores[0], w.sites[last].stores[0]
			// check returns by how much the order falls short of the truth.
			check := func() (slack time.Duration) {
				x := a.now()
				time.Sleep(time.Millisecond)
				y, z := b.now(), a.now()
				for _, at := range []*store{a, b} {
					there, related := at.keeper.Order().Floor(x.era, x.Earliest, y.era)
					back, relatedBack := at.keeper.Order().Floor(y.era, y.Earliest, z.era)
					if related && there > y.Latest || relatedBack && back > z.Latest {
						t.Fatalf("seed %d: at %s an earlier reading is provably later, by %d ms", seed, at.name, max(there-y.Latest, back-z.Latest))
					}
					if slack = max(slack, time.Duration(max(y.Latest-there, z.Latest-back))*time.Millisecond); !related || !relatedBack {
						slack = year
					}
				}
				return slack
			}
			for range 12 {
				if i := random.IntN(last); random.IntN(3) > 0 {
					w.link(w.sites[i], w.sites[i+1], random.IntN(3) > 0)
				} else {
					relay := w.sites[1+random.IntN(last-1)].stores[0]
					w.locked(func() { relay.count += time.Duration(random.Int64N(int64(time.Hour))) })
				}
				time.Sleep(time.Duration(1+random.IntN(8)) * time.Second)
				check()
			}
			for _, i := range random.Perm(last) {
				w.link(w.sites[i], w.sites[i+1], true)
				time.Sleep(time.Second)
			}
			if time.Sleep(crossPeriod + 10*time.Second); check() > time.Second {
				t.Errorf("seed %d: with every link up, the order is %v short", seed, check())
			}
		})
	}
}

func TestARelayedCrossingFollowsTheLastLinkAtOnce(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{3, 3, 3}, func(w *world) {
		a, relay, b := w.sites[0], w.sites[1], w.sites[2]
		w.link(a, relay, true)
		time.Sleep(10 * time.Minute)
		w.link(relay, b, true)
		time.Sleep(3 * time.Second)
		a.wantStatements(3)
		x, y := a.stores[0].now(), b.stores[0].now()
		if floor, related := w.order().Floor(y.era, y.Earliest, x.era); !related || x.Latest-floor > 300 {
			t.Errorf("the cone is %d ms wide (%t)", x.Latest-floor, related)
		}
	})
}

func TestNoCrossingIsRelayedBetweenNetworksOfWhichOneHasPausedTheOther(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{1, 1, 1}, func(w *world) {
		a, relay, b := w.sites[0], w.sites[1], w.sites[2]
		pause := []metadata.Document{a.State().NewPause(a.network.Root, b.name, true)}
		if err := a.Publish(t.Context(), pause...); err != nil {
			t.Fatal(err)
		}
		w.link(a, relay, true)
		w.link(relay, b, true)
		time.Sleep(time.Minute)
		a.wantStatements(2)
	})
}
