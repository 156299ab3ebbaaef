package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/memnet"
)

// Three crews report on two bridges for some months, under faults and cuts. An inspector has closed one, and one of the crews the other.
// The first must stay closed. The second must be queued once the crews have withdrawn all that answered its closure.
func TestOldReportsLapseUnderFaults(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		r, levels := w.random, treaty.ExampleLevels(a.name)
		if r.IntN(2) == 0 {
			w.summariseAlways(between(r, 0, 15*time.Second))
		}
		const unanswered, answered = "bridge/unanswered", "bridge/answered"
		w.things = append(w.things, unanswered, answered)
		a.enrolAt(levels[4], true).say(status(unanswered, "closed"))
		a.enrolAt(levels[2], true).say(status(answered, "closed"))
		crews := []*device{a.enrolAt(levels[2], true), a.enrolAt(levels[2], true), a.enrolAt(levels[2], true)}
		for round := range 5 {
			busy := []string{fmt.Sprint("road/of-round-", round)} // the checks of reads allow for no report that has lapsed unmarked
			w.things = append(w.things, busy...)
			w.cutLinks(oneOf(r, memnet.Whole, memnet.Reset))
			w.advance(between(r, 14*24*time.Hour, 20*24*time.Hour))
			w.sleep(recovery)
			for _, crew := range append(crews, b.devices[0]) {
				if crew.inventOn(busy, 4); crew.network == a {
					crew.observe(status(unanswered, "open"), status(answered, "open"))
				}
				crew.say()
			}
			w.inflict(oneOf(r, faults...), oneOf(r, a, b), between(r, 0, 4*time.Second))
			w.faults.Wait()
		}
		w.cutLinks(memnet.Whole)
		shows := func(thing string, fits func(*client.Fact) bool) {
			for _, n := range w.networks {
				if err := w.await(promised, func() error {
					fact, err := n.reader(n.allStores()...).Fact(w.ctx, thing, "status")
					if err == nil && !fits(fact) {
						err = fmt.Errorf("%s shows %+v", n.name, fact)
					}
					return err
				}); err != nil {
					w.history.broke("P6", "%v", err)
				}
			}
		}
		shows(unanswered, func(f *client.Fact) bool { return f.Hazard })
		shows(answered, func(f *client.Fact) bool { return f.Value == client.Text("open") && f.Rank == 0 })
		for _, crew := range crews {
			crew.say(client.Observation{Thing: answered, Attribute: "status", Withdrawn: true})
		}
		shows(answered, func(f *client.Fact) bool { return f.Hazard || slices.Contains(f.Reasons, "lapsed") })
	})
}
