package store_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

func TestAStoreThatMissedAFirstRuleGivesTheExcludedNothingOfThatKind(t *testing.T) {
	for name, cut := range map[string]memnet.Cut{"refused": memnet.Reset, "silent": memnet.Silent} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, excluded := w.pair(3)
				w.cut(origin, excluded, memnet.Reset)
				origin.populate(20)
				origin.confide("substation/1")
				time.Sleep(5 * time.Second)

				// The gateway is on the lone store's side, so nothing can tell either of the rule.
				split := func(cut memnet.Cut) {
					for _, m := range origin.stores[:2] {
						for _, apart := range []*machine{origin.stores[2], origin.gateway} {
							w.net.Cut(m.name, apart.name, cut)
							w.net.Cut(apart.name, m.name, cut)
						}
					}
				}
				split(cut)
				origin.share("substation", "nobody")
				w.cut(origin, excluded, memnet.Whole)
				time.Sleep(time.Minute)
				if slices.Contains(origin.stores[2].Board.State().Sharing().Restricted(origin.name), "substation") {
					w.Fatal("the lone store has heard of the rule")
				}
				excluded.content()

				split(memnet.Whole)
				w.await(2*time.Minute, excluded.imported(origin, origin.now()))
				w.must(excluded.holds(counts{origin.name: 20})())
				excluded.content()
			})
		})
	}
}

func TestARuleStopsTheReportsThatAreOnTheirWay(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, excluded := w.pair(3)
		origin.publish(origin.state().NewRateCap(origin.operator.Root, excluded.name, 100_000))
		w.cut(origin, excluded, memnet.Reset)
		var records []record.Record
		for i := range 400 {
			r := origin.report("crew", 2, fmt.Sprint("substation/", i%2), "closed")
			r.Extra = &record.Extra{}
			for range 100 {
				r.Extra.Note += rand.Text()
			}
			records = append(records, r)
		}
		origin.save(records...)
		time.Sleep(30 * time.Second)
		w.cut(origin, excluded, memnet.Whole)
		w.await(time.Minute, func() error {
			if sent := origin.gateway.Gateway.Stats().Partners[0].SentBytes; sent < 150_000 {
				return fmt.Errorf("only %d bytes have crossed", sent)
			}
			return nil
		})
		origin.share("substation", "nobody")
		time.Sleep(5 * time.Second)
		held := excluded.status().Observations[origin.name]
		w.await(5*time.Minute, excluded.imported(origin, origin.now()))
		time.Sleep(time.Minute)
		if now := excluded.status().Observations[origin.name]; now != held || held == int64(len(records)) {
			w.Errorf("the excluded member had %d reports just after the rule, and now has %d", held, now)
		}
	})
}

func TestARuleCoversItsKindInTurkishAndGreekCapitals(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, excluded := w.pair(3)
		for _, kind := range []string{"sığınak", "istasyon", "ΓΕΦΥΡΑ", "σταθμός"} {
			origin.share(kind, "nobody")
		}
		things := []string{"SIĞINAK/1", "İstasyon/1", "γέφυρα/1", "ΣΤΑΘΜΟΣ/1"}
		origin.confide(things...)
		w.await(time.Minute, excluded.imported(origin, origin.now()))
		excluded.content()
		for _, thing := range things {
			excluded.save(excluded.report("crew", 2, thing, "open"))
			w.must(excluded.marks(thing, true)())
		}
		origin.share("SIĞINAK", "all")
		w.await(time.Minute, excluded.holds(counts{origin.name: 1, excluded.name: 4}))
	})
}

func TestEmptiedStoresKnowFromTheirFoldersWhatMayNotCross(t *testing.T) {
	for name, forbid := range map[string]func(origin, partner *network){
		"a rule":           func(origin, _ *network) { origin.share("substation", "nobody") },
		"a pause":          func(a, b *network) { a.publish(a.state().NewPause(a.operator.Root, b.name, true)) },
		"a dropped member": func(origin, partner *network) { origin.drop(partner, origin) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, partner := w.found("norvale", 3), w.found("tessaly", 1)
				for _, m := range origin.stores {
					m.folder = memdisk.New(1, time.Millisecond)
				}
				w.link(origin, partner)
				w.boot()
				copied := origin.operator.State.Documents()
				w.cut(origin, partner, memnet.Reset)
				forbid(origin, partner)
				time.Sleep(time.Second)
				origin.halt()
				for _, m := range append(slices.Clip(origin.stores), origin.gateway) {
					m.disk = memdisk.New(2, time.Millisecond)
					origin.launch(m, copied)
				}
				w.cut(origin, partner, memnet.Whole)
				time.Sleep(time.Minute)
				origin.claim()
				origin.confide("substation/1")
				time.Sleep(time.Minute)
				partner.content()
			})
		})
	}
}

func TestOneStoreNamesThoseThatHaveNotConfirmedARule(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.isolate(n.stores[2], memnet.Silent)
		n.share("substation", "nobody")
		for _, want := range [][]string{{n.stores[2].name}, nil} {
			if got, err := n.at(n.stores[1]).Unconfirmed(w.Context()); err != nil || !slices.Equal(got, want) {
				w.Errorf("got %q and %v, want %q", got, err, want)
			}
			n.isolate(n.stores[2], memnet.Whole)
		}
	})
}
