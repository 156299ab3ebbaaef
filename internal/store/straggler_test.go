package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// One replica, chosen by the seed, is slow. Without help its third of the backlog would take a minute or more.
func TestASlowReplicaDoesNotSetThePaceOfAMerge(t *testing.T) {
	for seed, fault := range []string{"fetching", "storing"} {
		t.Run(fault, func(t *testing.T) {
			inWorld(t, func(w *world) {
				const reports, bytes = 3000, 2000
				a, b := w.pair(1)
				w.cut(a, b, memnet.Reset)
				a.notes(reports, bytes, reports, "road/%d")
				rand.New(rand.NewPCG(uint64(seed), 0)).Shuffle(len(b.stores), func(i, j int) { b.stores[i], b.stores[j] = b.stores[j], b.stores[i] })
				slow := b.stores[2]
				if fault == "fetching" {
					w.net.Set(b.gateway.name, slow.name, memnet.Path{BytesPerSecond: 20_000, Fair: true})
				} else {
					slow.disk.SetSyncTime(8 * time.Second)
				}
				saved := a.now()
				w.cut(a, b, memnet.Whole)
				w.await(12*time.Second, func() error {
					for _, m := range b.stores[:2] {
						if asOf := m.Store.Stats().Imports[a.name].AsOf; asOf == nil || !asOf.After(saved) {
							return fmt.Errorf("%s has imported up to %v", m.name, asOf)
						}
					}
					return nil
				})

				// It still serves when a majority needs it.
				b.stores[1].stop()
				slow.disk.SetSyncTime(time.Millisecond)
				a.populate(100)
				b.stores = []*machine{b.stores[0], slow}
				w.await(time.Minute, b.holds(counts{a.name: reports + 100}))
			})
		})
	}
}

// The direct link alone would take five minutes.
func TestAFastRelayHelpsASlowLink(t *testing.T) {
	inWorld(t, func(w *world) {
		const reports, bytes = 30_000, 100
		origin, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("aldmoor", 1)
		pairs := [][2]*network{{origin, far}, {origin, relay}, {relay, far}}
		for _, ends := range pairs {
			w.link(ends[0], ends[1])
		}
		w.boot()
		w.net.Set(origin.gateway.name, far.gateway.name, memnet.Path{BytesPerSecond: 10_000, Fair: true})
		for _, ends := range pairs {
			w.cut(ends[0], ends[1], memnet.Reset)
		}
		origin.notes(reports, bytes, reports, "road/%d")
		saved := origin.now()
		w.cut(origin, far, memnet.Whole)
		w.await(time.Minute, func() error {
			if _, up := far.stores[0].Store.Puller.LinkedFor(origin.name); !up {
				return fmt.Errorf("%s has no link to %s", far.name, origin.name)
			}
			return nil
		})
		w.cut(origin, relay, memnet.Whole)
		w.cut(relay, far, memnet.Whole)
		w.await(time.Minute, relay.imported(origin, saved))
		w.await(14*time.Second, far.imported(origin, saved))
		w.must(far.holds(counts{origin.name: reports})())
	})
}
