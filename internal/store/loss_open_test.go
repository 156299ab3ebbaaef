package store_test

import (
	"testing"
	"time"

	"entente/client"
	"entente/internal/memnet"
	"entente/internal/testkit/knownissue"
	"entente/internal/trust"
)

func TestTwoBadStoresOfThreeStopNoReadOfAWholeThird(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(3 * time.Second)
		n.stores[2].stop()
		n.restart(n.stores[1], emptied)
		_, besideDead := n.api().Status(w.Context())
		n.restart(n.stores[2], emptied)
		_, besideEmpty := n.api().Status(w.Context())
		knownissue.Shows(w.T, "two-bad-of-three", besideDead != nil && besideEmpty != nil, "reads give %v, and then %v", besideDead, besideEmpty)
	})
}

func TestAStoreThatIsCutOffGivesARevokedReaderNoStaleRead(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		secret := n.report("crew", 2, "refuge/1", "open")
		secret.HomeOnly = true
		n.save(secret)
		token, err := n.api().Enrol(w.Context(), client.Enrolment{Name: "press", Role: trust.RoleReader})
		w.must(err)
		time.Sleep(time.Second)
		n.isolate(n.stores[2], memnet.Reset)
		w.must(n.client(n.operator.OperatorToken(), n.stores[0]).Revoke(w.Context(), "press"))
		_, err = n.client(token, n.stores[2]).Fact(w.Context(), "refuge/1", "status", client.Stale())
		knownissue.Shows(w.T, "stale-reads-outlive-a-revocation", err == nil, "a stale read of a home-only fact gives the error %v", err)
	})
}

func TestTheJournalOfArrivalsOutlastsACrash(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.await(time.Minute, a.imported(b, time.Time{}))
		time.Sleep(time.Minute)
		before := a.appended()
		b.populate(1)
		for start := time.Now(); a.status().Observations[b.name] == 0 && time.Since(start) < time.Minute; {
			time.Sleep(time.Millisecond)
		}
		var journalled int64
		for _, m := range a.stores {
			journalled += m.Store.Stats().Appended
		}
		knownissue.Shows(w.T, "arrivals-are-journalled-late", journalled == before, "a report is shown, and the journal has gained %d entries", journalled-before)
	})
}
