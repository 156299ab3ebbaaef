package store_test

import (
	"slices"
	"testing"
	"time"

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
