package store_test

import (
	"testing"
	"time"

	"entente/client"
	"entente/internal/charter"
	"entente/internal/memnet"
	"entente/internal/testkit/knownissue"
	"entente/internal/trust"
)

func TestAFormerSiteGivesNoOldAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.loseSite()
		n.populate(5)
		defer old.comeBack(known)()
		time.Sleep(2 * time.Minute)
		s, err := old.api().Status(w.Context())
		knownissue.Shows(t, "former-site-serves-until-told", err == nil && s.Observations[n.name] < 5, "its status is %+v, %v", s, err)
	})
}

func TestWhatAFormerSiteConfirmsArrives(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.loseSite()
		defer old.comeBack(known)()
		old.populate(5)
		time.Sleep(2 * time.Minute)
		err := n.holds(counts{n.name: 5})()
		knownissue.Shows(t, "former-site-serves-until-told", err != nil, "%v", err)
	})
}

func TestAnEndedOperatorEnrolsNobodyAtAFormerSite(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		ended, err := n.operator.Root.Token(trust.Claims{Role: trust.RoleOperator, Name: "bob"})
		w.must(err)
		old, known := n.loseSite()
		n.publish(charter.NewTokenRevocation(n.operator.Root, "bob"))
		defer old.comeBack(known)()
		token, err := old.client(ended, old.stores...).Enrol(w.Context(), client.Enrolment{Name: "stranger", Role: trust.RoleReader})
		w.must(err)
		n.tell(old)
		time.Sleep(time.Minute)
		_, err = n.client(token, n.stores...).Status(w.Context())
		knownissue.Shows(w.T, "former-site-serves-until-told", err == nil, "a reader whom a revoked operator enrolled there gets %v from the network", err)
	})
}

func TestACutDoesNotEndTheHoldOnASecondSite(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.pair(1)
		w.await(time.Minute, n.imported(origin, time.Time{}))
		second := origin.secondSite()
		defer second.halt()
		time.Sleep(30 * time.Second)
		mark := origin.now()
		w.cut(origin, n, memnet.Reset)
		w.cut(second, n, memnet.Reset)
		time.Sleep(90 * time.Second)
		n.carryIn(origin.carryOut(n, true))
		knownissue.Shows(w.T, "former-site-serves-until-told", n.imported(origin, mark)() == nil, "a drive has moved the import point past %v", mark)
	})
}

func TestAStoreThatMissedAMoveTakesNoLossFromOldMachines(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.site(), n.operator.State.Documents()
		stayed := n.stores[2]
		stayed.stop()
		n.stores = n.stores[:2]
		n.moveDisks(2)
		n.populate(50)
		n.gateway.stop()
		reach := func(cut memnet.Cut) {
			for _, m := range n.stores {
				w.net.Cut(m.name, stayed.name, cut)
			}
		}
		reach(memnet.Reset) // so that it meets the old machines first
		defer old.comeBack(known)()
		reach(memnet.Whole)
		time.Sleep(time.Minute)
		losses := n.state().Losses()
		knownissue.Shows(w.T, "old-machines-cause-a-false-loss", len(losses) > 0, "with every disk whole, the network has %d losses", len(losses))
	})
}

func TestAFormerSitesReportsFromAPartnerAreNoRollback(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(3)
		old, known := n.site(), n.operator.State.Documents()
		n.moveDisks(3)
		old.gateway = n.moveGateway(true)
		old.gateway.stop()
		w.await(time.Minute, partner.imported(n, n.now()))
		n.gateway.stop()
		old.comeBack(known)
		old.populate(5)
		old.gateway = &machine{name: old.gateway.name, targets: old.gateway.targets}
		old.launch(old.gateway, known)
		w.await(time.Minute, partner.holds(counts{n.name: 5}))
		old.halt()
		n.launch(n.gateway, n.operator.State.Documents())
		time.Sleep(time.Minute)
		losses := n.state().Losses()
		knownissue.Shows(w.T, "old-machines-cause-a-false-loss", len(losses) > 0, "with every disk whole, the network has %d losses", len(losses))
	})
}
