package store_test

import (
	"errors"
	"testing"
	"time"

	"entente/internal/memnet"
)

// unlinked is a check that no link to another network is up.
func (n *network) unlinked(from *network) func() error {
	return func() error {
		if len(n.stores[0].Store.Routes.Gateways(from.name)) > 0 {
			return errors.New("the link is up")
		}
		return nil
	}
}

func TestALeaversLastReportsCrossByLink(t *testing.T) {
	inWorld(t, func(w *world) {
		a, leaver := w.pair(1)
		leaver.populate(2)
		w.await(time.Minute, a.holds(counts{leaver.name: 2}))
		w.cut(a, leaver, memnet.Reset)
		leaver.populate(5)
		secret := leaver.report("crew", 2, "depot/secret", "closed")
		secret.HomeOnly = true
		leaver.save(secret)
		saved := leaver.now()
		time.Sleep(time.Second)
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		time.Sleep(5 * time.Second)
		leaver.populate(10)
		a.populate(1)
		leaver.halt()
		leaver.start()
		w.cut(a, leaver, memnet.Whole)
		w.await(2*time.Minute, a.imported(leaver, saved))
		time.Sleep(time.Minute)
		w.must(errors.Join(a.holds(counts{leaver.name: 7, a.name: 1})(), leaver.holds(counts{leaver.name: 17})(), a.unlinked(leaver)()))
		if fact, err := a.api().Fact(w.Context(), secret.Thing, "status"); err == nil {
			w.Errorf("a home-only report has crossed: %s", fact.Sentence)
		}
		if open := append(a.state().Partings(), leaver.state().Partings()...); len(open) > 0 {
			w.Errorf("these partings are open: %v", open)
		}
	})
}

func TestTheLastToSignALeavingTellsTheOtherByLink(t *testing.T) {
	for _, last := range []string{"the leaver", "the stayer"} {
		t.Run(last, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, leaver := w.pair(3)
				text, signers := withoutStewards(a.without(leaver)), []*network{a, leaver}
				if last == "the stayer" {
					signers = []*network{leaver, a}
				}
				w.must(signers[0].operator.Sign(text))
				signers[0].sync()
				time.Sleep(10 * time.Second)
				w.cut(a, leaver, memnet.Reset)
				leaver.populate(300)
				signers[1].sync()
				w.must(signers[1].operator.Sign(text))
				signers[1].sync()
				w.cut(a, leaver, memnet.Whole)
				w.await(2*time.Minute, a.holds(counts{leaver.name: 300}))
				w.await(time.Minute, a.unlinked(leaver))
			})
		})
	}
}

func TestADroppedMemberOpensNoLinkBySigningAfterAll(t *testing.T) {
	inWorld(t, func(w *world) {
		a, gone := w.pair(1)
		text := withoutStewards(a.without(gone))
		w.must(a.operator.Sign(text, gone.name))
		a.sync()
		time.Sleep(10 * time.Second)
		gone.populate(5)
		w.must(gone.operator.Adopt(a.operator.Public()...))
		w.must(gone.operator.Sign(text))
		w.must(a.operator.Adopt(gone.operator.Public()...))
		gone.sync()
		a.sync()
		time.Sleep(time.Minute)
		w.must(errors.Join(a.holds(counts{})(), a.unlinked(gone)()))
	})
}
