package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/memnet"
)

// Three crews report on two bridges for some months, under faults and cuts. An inspector has closed one, and one of the crews the other.
// The first must stay closed. The second must be queued once the crews have withdrawn all that answered its closure.
// A third must be queued too, since the only all-clear that could answer its closure was taken back at another level.
// Two more are told like the first two, and get random reports as well. Every fact must end as its whole history gives it.
func TestOldReportsLapseUnderFaults(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		r, levels := w.random, treaty.ExampleLevels(a.name)
		if r.IntN(2) == 0 {
			w.summariseAlways(between(r, 0, 15*time.Second))
		}
		const unanswered, answered, retracted = "bridge/unanswered", "bridge/answered", "bridge/retracted"
		const busyUnanswered, busyAnswered = "bridge/busy-unanswered", "bridge/busy-answered"
		busy := []string{busyUnanswered, busyAnswered, w.things[0], w.things[1]}
		w.things = append(w.things, unanswered, answered, retracted, busyUnanswered, busyAnswered)
		a.enrolAt(levels[4], true).say(status(unanswered, "closed"), status(busyUnanswered, "closed"), status(retracted, "closed"))
		a.enrolAt(levels[2], true).say(status(answered, "closed"), status(busyAnswered, "closed"))
		w.advance(time.Hour)
		w.sleep(recovery)
		inspector := a.enrolAt(levels[4], true)
		inspector.say(status(retracted, "open"))
		w.sleep(10 * time.Second)
		inspector.enrolAnew(levels[2]).say(status(retracted, "closed"))
		crews := []*device{a.enrolAt(levels[2], true), a.enrolAt(levels[2], true), a.enrolAt(levels[2], true)}
		for range 5 {
			w.cutLinks(oneOf(r, memnet.Whole, memnet.Reset))
			w.advance(between(r, 14*24*time.Hour, 20*24*time.Hour))
			w.sleep(recovery)
			for _, crew := range append(crews, b.devices[0]) {
				if crew.inventOn(busy, 4); crew.network == a {
					crew.observe(status(unanswered, "open"), status(answered, "open"), status(retracted, "open"), status(busyUnanswered, "open"), status(busyAnswered, "open"))
				}
				crew.say()
			}
			w.inflict(oneOf(r, faults...), oneOf(r, a, b), between(r, 0, 4*time.Second))
			w.faults.Wait()
		}
		w.cutLinks(memnet.Whole)
		check := func(promise string, ask func(m *machine) error) {
			if err := w.await(promised, w.agreed); err != nil {
				w.history.broke("P2", "%v", err)
			}
			for _, m := range slices.Concat(a.allStores(), b.allStores()) {
				if err := ask(m); err != nil {
					w.history.broke(promise, "%v", err)
				}
			}
		}
		shows := func(thing string, fits func(*client.Fact) bool) {
			check("P6", func(m *machine) error {
				fact, err := m.network.reader(m).Fact(w.ctx, thing, "status")
				if err == nil && !fits(fact) {
					err = fmt.Errorf("%s shows %+v", m.name, fact)
				}
				return err
			})
		}
		shows(unanswered, func(f *client.Fact) bool { return f.Hazard })
		shows(answered, func(f *client.Fact) bool { return f.Value == client.Text("open") && f.Rank == 0 })
		inSight := func(f *client.Fact) bool { return f.Hazard || slices.Contains(f.Reasons, "lapsed") }
		shows(retracted, inSight)
		for _, crew := range crews {
			crew.say(client.Observation{Thing: answered, Attribute: "status", Withdrawn: true}, client.Observation{Thing: busyAnswered, Attribute: "status", Withdrawn: true})
		}
		shows(answered, inSight)
		check("P4", (*machine).showsWhatItsLogsGive)
	})
}

// showsWhatItsLogsGive judges each fact from all that a store's history has of it, and says which the store shows otherwise.
func (m *machine) showsWhatItsLogsGive() error {
	n, running := m.network, m.running()
	records, err := n.stamps(m)
	if err != nil || running == nil {
		return errors.Join(fmt.Errorf("%s gives no history", m.name), err)
	}
	facts := map[answer.Key][]record.Record{}
	for _, r := range records {
		fact := answer.Key{Thing: r.Thing, Attribute: r.Attribute}
		facts[fact] = append(facts[fact], r)
	}
	for key, told := range facts {
		var claims []verdict.Claim
		for i := range told {
			claims = append(claims, verdict.ClaimOf(&told[i]))
		}
		want := new(verdict.Judge).Decide(running.Store.Policy(), key.Thing, key.Attribute, claims, func(i int) record.ID { return told[i].ID() })
		got, err := n.reader(m).Fact(m.w.ctx, key.Thing, key.Attribute)
		if err != nil {
			return err
		}
		withheld := got.Withheld != nil // which only a picture finds
		if got.Value != want.Value || got.Rule != want.Rule.String() || got.Rank != int(want.Rank) && !withheld {
			return fmt.Errorf("%s shows %+v, but its history gives %v by %v, with rank %d", m.name, got, want.Value, want.Rule, want.Rank)
		}
	}
	return nil
}
