package store_test

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
)

// The test of the past takes from the arrivals what had come by a merge's end. Here they are held to what the link
// can have carried and the stores were seen to hold, for a partner and for a network beyond it.
func TestArrivalsCountWhatHadComeByEachTime(t *testing.T) {
	inWorld(t, func(w *world) {
		const noted = time.Minute + 2*time.Second // a busy partition has a checkpoint a minute
		a, b, c := w.found("norvale", 3), w.found("tessaly", 1), w.found("aldmoor", 1)
		w.link(a, b)
		w.link(b, c)
		w.boot()
		w.await(time.Minute, a.imported(c, c.now()))

		type look struct {
			at   time.Time
			held int    // by every store
			sent counts // while the link was whole
		}
		var looks []look
		rng, saved, sent, cut := rand.New(rand.NewPCG(1, 1)), counts{}, counts{}, memnet.Whole
		for step := range 100 {
			if step%25 == 24 {
				cut = []memnet.Cut{memnet.Reset, memnet.Whole}[step/25%2]
				w.cut(a, b, cut)
			}
			origin := []*network{b, c}[rng.IntN(2)]
			origin.save(origin.report("crew", 2, thing, "open"))
			if saved[origin.name]++; cut == memnet.Whole {
				sent = counts{b.name: saved[b.name], c.name: saved[c.name]}
			}
			time.Sleep(time.Duration(100+rng.IntN(1500)) * time.Millisecond)
			held := min(a.stores[0].Store.Imported(thing), a.stores[1].Store.Imported(thing), a.stores[2].Store.Imported(thing))
			looks = append(looks, look{a.now(), held, sent})
		}
		w.await(time.Minute, a.holds(saved))
		looks = append(looks, look{a.now(), 100, saved})
		time.Sleep(noted)

		countedBy := func(to time.Time) counts {
			var journal answer.Arrivals
			_, body := a.get(a.stores[rng.IntN(3)], "/v1/arrivals?thing="+thing+"&to="+to.Format(time.RFC3339Nano))
			w.must(json.Unmarshal([]byte(body), &journal))
			counted := counts{}
			for _, arrival := range journal.Arrivals {
				for origin, records := range arrival.Records {
					counted[origin] += records
				}
			}
			return counted
		}
		for i, l := range looks {
			could := looks[min(i+1, len(looks)-1)].sent // a label may be a little ahead of its look
			if by := countedBy(l.at); by[b.name] > could[b.name] || by[c.name] > could[c.name] {
				w.Errorf("by look %d, %v are said to have come, of %v that could have", i, by, could)
			}
			if by := countedBy(l.at.Add(noted)); int(by[b.name]+by[c.name]) < l.held {
				w.Errorf("%s after look %d, %v are said to have come, though %d were held", noted, i, by, l.held)
			}
		}
	})
}
