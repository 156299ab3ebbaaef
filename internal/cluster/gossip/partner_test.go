package gossip

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

func TestTheFirstEnvoyGoesOnWhenItsBatchIsOvertaken(t *testing.T) {
	inWorld(t, 1, []string{"norvale", "tessaly"}, func(w *world) {
		ours, theirs := w.nodes["norvale-s0"], w.nodes["tessaly-s0"]
		docs := revocations(theirs.id, "crew", 1500)
		check(theirs.Publish(w.t.Context(), docs...))
		synctest.Wait()
		theirs.takeNews("norvale")
		w.link("norvale", "tessaly")
		time.Sleep(roundTrip / 4)
		ours.take(documentsOf(theirs.State().Held()[:300]), (*metadata.State).AddShared)
		w.await(12*roundTrip, docs[len(docs)-1], "norvale-s0")
	})
}
