package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// The store that saves a partition's checkpoints misses a closure, for a moment or until another takes its place.
func TestARecorderThatIsBehindGivesThePastNoAllClear(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng, n := rand.New(rand.NewPCG(seed, 49)), w.found("norvale", 3)
				w.boot()
				recorder, cuts := n.stores[2], []memnet.Cut{memnet.Silent, memnet.Reset}
				p := slices.IndexFunc(record.AllPartitions(), func(p record.Partition) bool { return n.state().Map(n.name).Replicas(p)[0] == recorder.name })
				road := thingsOfPartition(record.Partition(p), "road", 1)[0]
				time.Sleep(5 * time.Second)
				n.save(n.report("crew", 2, road, "open"))
				time.Sleep(5 * time.Second)
				open := n.now()
				time.Sleep(5*time.Second + time.Duration(rng.Int64N(int64(time.Second))))
				if f, err := n.api().Fact(w.Context(), road, "status", client.KnownAt(open)); err != nil || !f.Clear {
					w.Fatalf("while it was open, the road is said to have been %+v, %v", f, err)
				}
				n.isolate(recorder, cuts[int(seed)%len(cuts)])
				n.save(n.report("crew", 2, road, "closed"))
				var closed []time.Time
				for i, healAt := 0, rng.IntN(24); i < 40; i++ {
					if i == healAt {
						n.isolate(recorder, memnet.Whole)
					}
					closed = append(closed, n.now())
					time.Sleep(300 * time.Millisecond)
				}
				time.Sleep(5 * time.Second)
				for _, at := range closed {
					f, err := n.api().Fact(w.Context(), road, "status", client.KnownAt(at))
					if w.must(err); f.Clear || !f.Hazard && !f.Known.Unsure {
						w.Fatalf("%s after the closure was saved, the road is said to have been %+v, by %+v", at.Sub(closed[0]), f.State(), f.Known)
					}
				}
			})
		})
	}
}

func TestThePastTrustsNoSourceThatHadBeenRevoked(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		time.Sleep(5 * time.Second)
		n.save(n.report("rogue", 2, thing, "open"))
		time.Sleep(5 * time.Second)
		w.must(n.stores[0].Store.Revoke(w.Context(), "rogue", true, true))
		revoked := n.now()
		for range 30 { // before the journal has the revocation, and after
			time.Sleep(100 * time.Millisecond)
			if f, err := n.api().Fact(w.Context(), thing, "status", client.KnownAt(revoked)); err != nil || f.Clear {
				w.Fatalf("once its only source was revoked, it is said to have been %+v, %v", f, err)
			}
		}
	})
}

// Two of the stores that keep the journal of documents reach each other, but not the majority that takes a revocation.
func TestThePastTrustsNoSourceWhoseRevocationItsJournalMissed(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{5, 7} { // which get their leases in different ways
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", stores)
				w.boot()
				m := n.state().Map(n.name)
				away := func(name string) bool { return slices.Contains(m.Replicas(0)[:2], name) }
				part := func(cut memnet.Cut) {
					for _, a := range n.stores {
						for _, b := range append(slices.Clip(n.stores), n.gateway) {
							if away(a.name) && !away(b.name) {
								n.net.Cut(a.name, b.name, cut)
								n.net.Cut(b.name, a.name, cut)
							}
						}
					}
				}
				first := slices.IndexFunc(n.stores, func(s *machine) bool { return !away(s.name) })
				n.stores[0], n.stores[first] = n.stores[first], n.stores[0] // which saves, revokes and tells the time
				time.Sleep(5 * time.Second)
				n.save(n.report("rogue", 2, thing, "open"))
				time.Sleep(5 * time.Second)
				trusted := n.now()
				time.Sleep(5 * time.Second)
				part(memnet.Reset)
				w.must(n.stores[0].Store.Revoke(w.Context(), "rogue", true, true))
				revoked := n.now()
				time.Sleep(12 * time.Second)
				part(memnet.Whole)
				time.Sleep(10 * time.Second)
				if f, err := n.api().Fact(w.Context(), thing, "status", client.KnownAt(trusted)); err != nil || !f.Clear {
					w.Fatalf("before the revocation, it is said to have been %+v, %v", f, err)
				}
				if f, err := n.api().Fact(w.Context(), thing, "status", client.KnownAt(revoked)); err != nil || f.Clear {
					w.Fatalf("once its only source was revoked, it is said to have been %+v, %v", f, err)
				}
			})
		})
	}
}
