package store_test

import (
	"testing"
	"time"
)

func TestAFirstRuleCopiesNothingForTwoPartnersThatAreUpToDate(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b, c := w.triangle()
		a.populate(40)
		b.merges(a, time.Minute)
		c.merges(a, time.Minute)
		before := a.written()
		a.share("substation", "nobody")
		time.Sleep(time.Minute)
		for _, n := range []*network{b, c} {
			w.await(time.Minute, n.imported(a, a.now()))
		}
		if after := a.written(); after != before {
			w.Errorf("its logs have grown from %d records to %d", before, after)
		}
	})
}

func TestAnEntrustedPartnersPointOutlastsTheStatementsOfAStolenKey(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		b.share("substation", a.name)
		a.share("substation", b.name)
		time.Sleep(5 * time.Second)
		a.confide("substation/1", "substation/2", "substation/3", "substation/4", "substation/5", "substation/6")
		w.await(time.Minute, b.holds(counts{a.name: 6}))
		time.Sleep(10 * time.Second)
		a.loseKey() // from a folder that has none of them
		a.save(a.report("crew", 3, "road/1", "closed"))
		w.await(time.Minute, b.imported(a, a.now()))
		w.must(b.holds(counts{a.name: 7})())
	})
}
