package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

// The two that answer have the very bytes of a plain restart beside a dead store.
func TestARevocationThatOnlyAnAbsentStoreHoldsStands(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		token := n.enrol(client.Enrolment{Name: "clerk", Role: trust.RoleReader})
		time.Sleep(5 * time.Second)
		image := n.stores[0].disk.Copy()
		n.gateway.stop() // which would remember
		n.stores[2].stop()
		w.must(n.at(n.stores[0]).Revoke(w.Context(), "clerk"))
		n.stores[1].stop()
		n.stores[0].stop()
		n.stores[0].disk.Restore(image)
		n.launch(n.stores[0], n.operator.State.Documents())
		n.launch(n.stores[2], n.operator.State.Documents())
		time.Sleep(30 * time.Second)
		_, err := n.client(token, n.stores[0]).Status(w.Context())
		knownissue.Limit(w.T, "absent-store-holds-a-revocation", err == nil, "a read with the revoked token gives %v", err)
	})
}

// The former site has the very bytes of a network that is cut off, which must go on saving.
func TestAFormerSiteOutOfReachConfirmsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.leaveSite()
		n.takeOver()
		n.gateway.stop() // which would tell it
		n.reachOf(old, memnet.Reset)
		defer old.comeBack(known)()
		time.Sleep(30 * time.Second)
		refused := old.stores[0].Store.Save(w.Context(), []record.Record{old.report("crew", 3, thing, "closed")})
		knownissue.Limit(w.T, "former-site-out-of-reach", refused == nil, "saving gives %v", refused)
	})
}
