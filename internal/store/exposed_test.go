package store_test

import (
	"encoding/json"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

// An all-clear that cites a report is saved in a cut. That report comes later, and is shareable once and home-only once.
func TestAnOperatorCanStopAnAllClearThatCameBeforeTheSecretThatItCites(t *testing.T) {
	inWorld(t, func(w *world) {
		const alarm = "secret_exposed"
		home, partner := w.pair(3)
		desk, scout := home.sender(w, "desk"), home.sender(w, "scout")
		w.cut(home, partner, memnet.Reset)
		tell := func(seq uint64, homeOnly bool) {
			early := client.Observation{Seq: seq, Thing: "road/1", Attribute: "status", Value: client.Text("open")}
			original := early
			original.Thing, original.HomeOnly = "substation/4", homeOnly
			early.Cites, _ = json.Marshal(client.Reference{Network: home.name, Source: "scout", Boot: "b", Seq: seq})
			_, err := desk("b", early)
			w.must(err)
			time.Sleep(15 * time.Second)
			_, err = scout("b", original)
			w.must(err)
		}
		tell(1, false)
		time.Sleep(25 * time.Second)
		w.must(home.raised(alarm, false)())
		tell(2, true)
		w.await(30*time.Second, home.raised(alarm, true))
		shareable := home.status().Observations[home.name]
		knownissue.Shows(w.T, "early-report-is-not-always-recalled", shareable == 3, "%d reports are shareable", shareable)
		home.halt()
		home.start()
		w.await(30*time.Second, home.raised(alarm, true))
		home.share("road", "nobody")
		w.await(30*time.Second, home.raised(alarm, false))
		w.cut(home, partner, memnet.Whole)
		w.await(3*time.Minute, partner.imported(home, home.now()))
		w.must(partner.holds(counts{home.name: 1})()) // the shareable original
	})
}
