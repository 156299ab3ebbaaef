package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAnAccountOfErasIsRenewed(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		a.publish(a.state().NewLimits(a.operator.Root, b.name, quota.Amount{Eras: 1}))
		b.populate(5)
		w.await(time.Minute, a.raised("account_full", true))
		b.populate(5)
		w.leap(quota.RenewalPeriod)
		w.await(2*time.Minute, a.holds(counts{b.name: 10}))
		w.must(a.raised("account_full", false)())
	})
}

func TestAnHonestPartnerNeverStopsAtItsAccountsLimit(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		a.publish(a.state().NewLimits(a.operator.Root, b.name, quota.Amount{Bytes: 100}))
		b.populate(5)
		w.await(time.Minute, a.raised("account_full", true))
		b.populate(5)
		time.Sleep(2 * time.Minute)
		err := a.holds(counts{b.name: 10})()
		knownissue.Shows(w.T, "limits-last-a-lifetime", err != nil, "%v", err)
	})
}

func TestABudgetOfDocumentsIsRenewed(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		flooder := n.flooder()
		n.publish(flooder.Credential()...)
		for i := range 26 {
			n.publish(flooder.Document("revocation", i))
		}
		time.Sleep(time.Minute)
		err := n.state().MaySign(metadata.NewRevocation(n.identity(), "thief"))
		knownissue.Shows(w.T, "limits-last-a-lifetime", err != nil, "%v", err)
	})
}
