package store_test

import (
	"encoding/json"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

// A repeat of the same fact, or a citation on another, is saved in a cut. Its original comes later, and is shareable once and home-only once.
func TestAnOperatorCanStopAReportThatCameBeforeItsSecretOriginal(t *testing.T) {
	for _, how := range []string{"repeats", "cites"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				const alarm = "secret_exposed"
				home, partner := w.pair(3)
				desk, scout := home.sender(w, "desk"), home.sender(w, "scout")
				w.cut(home, partner, memnet.Reset)
				tell := func(seq uint64, homeOnly bool) {
					early := client.Observation{Seq: seq, Thing: "refuge/1", Attribute: "status", Value: client.Text("closed")}
					original, name := early, client.Reference{Network: home.name, Source: "scout", Boot: "b", Seq: seq}
					if original.HomeOnly = homeOnly; how == "repeats" {
						early.Repeats = &name
					} else {
						original.Thing = "substation/4"
						early.Cites, _ = json.Marshal(name)
					}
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
				home.halt()
				home.start()
				w.await(30*time.Second, home.raised(alarm, true))
				home.share("refuge", "nobody")
				w.await(30*time.Second, home.raised(alarm, false))
				w.cut(home, partner, memnet.Whole)
				w.await(3*time.Minute, partner.imported(home, home.now()))
				w.must(partner.holds(map[string]counts{"repeats": {}, "cites": {home.name: 1}}[how])()) // the shareable original, if it is no refuge
			})
		})
	}
}
