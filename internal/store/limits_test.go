package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
)

func TestARepeatCrossesBeforeItsHomeOnlyOriginalComes(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		desk, crew := a.sender(w, "desk"), a.sender(w, "crew")
		_, err := desk("b", closureOf(1, "refuge/1", &client.Reference{Network: a.name, Source: "crew", Boot: "b", Seq: 1}))
		w.must(err)
		time.Sleep(10 * time.Minute)
		original := closureOf(1, "refuge/1", nil)
		original.HomeOnly = true
		_, err = crew("b", original)
		w.must(err)
		crossed := b.status().Observations[a.name]
		knownissue.Limit(w.T, "repeat-crosses-before-its-original", crossed > 0, "the partner has %d reports", crossed)
	})
}

// The loss would have taken the serial of a token that the network itself had issued at that time.
func TestATokenThatAnotherSiteIssuedSinceTheLastBackupOutlivesALoss(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old := n.closedCopy()
		time.Sleep(10 * time.Second)
		file := n.backup()
		time.Sleep(10 * time.Second)
		token := old.enrol(old.source("stranger"))
		time.Sleep(10 * time.Second)
		n.loseEveryDisk()
		n.refusesAsLost("may have lost")
		n.restore(file)
		_, err := n.client(token, n.stores...).Time(w.Context())
		knownissue.Limit(w.T, "token-from-before-a-loss-works", err == nil, "a call with it gives %v", err)
	})
}
