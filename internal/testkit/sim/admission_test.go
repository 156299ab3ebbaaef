package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// The last of three networks in a row is admitted in mid-story. It and the hub keep declining the first one's vaults, and taking them up again.
// An import point that does not name that kind as partial must cover it, and in the end the newcomer must hold everything.
func TestANewcomerThatDeclinesAKindUnderFaults(t *testing.T) {
	eachSeed(t, "1-1", func(w *world) {
		r := w.random
		if r.IntN(3) == 0 {
			w.summariseAlways(between(r, 0, 15*time.Second))
		}
		w.build(joiner, small)
		origin, hub, newcomer := w.networks[0], w.networks[1], w.networks[2]
		text := origin.makeRegistrar(hub)
		things := slices.Clone(w.things)
		for i := range w.things {
			things = append(things, fmt.Sprint("vault/", i))
		}

		d, joinAt, declined := origin.enrol(true), r.IntN(4), map[*network]bool{}
		toggle := func(n *network) {
			declined[n] = !declined[n]
			n.declineVaults(declined[n])
		}
		var marks []savedBy
		for step := range 14 {
			if step == joinAt {
				hub.admit(newcomer, text)
				toggle(newcomer)
			} else if step > joinAt && r.IntN(3) == 0 {
				toggle(oneOf(r, hub, newcomer, newcomer))
			}
			w.inflict(oneOf(r, faults...), oneOf(r, w.networks...), between(r, 0, oneOf(r, time.Second, 5*time.Second)))
			if d.inventOn(things, 10); d.flush() == nil {
				if now, err := origin.operatorClient().Time(w.ctx); err == nil {
					marks = append(marks, savedBy{now.Era, now.Latest, len(w.history.reports)})
				}
			}
			for range 1 + r.IntN(8) {
				newcomer.checkCovered(origin, marks)
				w.sleep(between(r, 0, time.Second))
			}
		}
		w.faults.Wait()
		w.must(w.await(time.Minute, d.flush))
		if declined[newcomer] {
			toggle(newcomer)
		}
		if err := w.await(promised, func() error {
			if whole := newcomer.checkCovered(origin, marks); !whole {
				return fmt.Errorf("the vaults are still partial at %s", newcomer.name)
			}
			return newcomer.holdsOnly(func(string) bool { return true })
		}); err != nil {
			w.history.broke("P2", "%v", err)
		}
	})
}

// makeRegistrar has two founders sign a treaty under which the second admits newcomers, and vaults may be declined. It returns the text.
func (n *network) makeRegistrar(hub *network) []byte {
	text, err := n.operator.Draft()
	n.w.must(err)
	text = fmt.Appendf(bytes.Replace(text, []byte("\nurgent = "), []byte("\noptional = [\"vault\"]\nurgent = "), 1),
		"\n[admission]\nregistrars = [%q]\nneeds = 1\nhighest_class = \"trained\"\n", hub.name)
	n.w.must(admin.Agree(text, n.operator, hub.operator))
	n.publish()
	return text
}

func (n *network) admit(newcomer *network, text []byte) {
	n.w.must(newcomer.operator.Join(text, nil))
	_, err := n.operator.Admit(newcomer.operator.Public()...)
	n.w.must(err)
	n.w.must(newcomer.operator.Adopt(n.operator.Public()...))
	n.publish()
}

func (n *network) declineVaults(declined bool) {
	n.w.note("decline", "network", n.name, "declined", declined)
	doc, err := metadata.NewDecline(n.operator.State, n.operator.Root, "vault", declined)
	n.w.must(err)
	n.w.must(n.operator.Add(doc))
	n.publish()
}

// A newcomer is admitted during a cut, and its crew finds a bridge open that a founder has closed. Under faults, it must never show that as clear.
func TestANewcomerIsNotClearUntilItHasCaughtUp(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		r := w.random
		w.build(joiner, small)
		origin, hub, newcomer := w.networks[0], w.networks[1], w.networks[2]
		text := origin.makeRegistrar(hub)
		const bridge = "bridge/closed"
		origin.enrolAt(treaty.ExampleLevels(origin.name)[4], true).say(status(bridge, "closed"))
		w.cutLinks(memnet.Reset)
		hub.admit(newcomer, text)
		newcomer.publish()
		newcomer.enrol(true).say(status(bridge, "open"))
		caughtUp := func() error {
			fact, err := newcomer.reader(oneOf(r, newcomer.allStores()...)).Fact(w.ctx, bridge, "status")
			if err != nil {
				return err
			} else if fact.Clear {
				w.history.broke("P6", "%s shows %+v", newcomer.name, fact)
			} else if !fact.Hazard || fact.Partial {
				return fmt.Errorf("%s still shows %+v", newcomer.name, fact)
			}
			return nil
		}
		_ = caughtUp() // it cannot have
		w.cutLinks(memnet.Whole)
		for range 2 {
			w.inflict(oneOf(r, faults...), oneOf(r, w.networks...), between(r, 0, 3*time.Second))
			for range 10 {
				_ = caughtUp() // it need not have
				w.sleep(between(r, 0, 300*time.Millisecond))
			}
		}
		w.faults.Wait()
		if err := w.await(promised, caughtUp); err != nil {
			w.history.broke("P2", "%v", err)
		}
	})
}

// A member declines vaults while a summary stands in for a closure of one, so the report never comes.
// It must keep the closure in sight, and tell nobody else, since they lack nothing.
func TestDecliningBesideASummaryLeavesItsDoubtsAtHome(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.summariseAlways(20 * time.Second)
		w.build(pair, small)
		origin, n := w.networks[0], w.networks[1]
		origin.makeRegistrar(n)
		const vault = "vault/1"
		shows := func(fits func(*client.Fact) bool) {
			w.must(w.await(promised, func() error {
				fact, err := n.reader(n.allStores()...).Fact(w.ctx, vault, "status")
				if err == nil && !fits(fact) {
					err = fmt.Errorf("%s shows %+v", n.name, fact)
				}
				return err
			}))
		}
		d := origin.enrolAt(treaty.ExampleLevels(origin.name)[3], true)
		d.say(status(vault, "open"))
		shows(func(f *client.Fact) bool { return !f.FromSummary })
		w.cutLinks(memnet.Reset)
		d.say(status(vault, "closed"))
		w.sleep(15 * time.Second)
		w.cutLinks(memnet.Whole)
		shows(func(f *client.Fact) bool { return f.FromSummary })
		n.declineVaults(true)
		w.inflict(oneOf(w.random, faults...), n, between(w.random, 0, 4*time.Second))
		w.faults.Wait()
		shows(func(f *client.Fact) bool {
			if !f.Hazard && !f.Unconfirmed {
				w.history.broke("P6", "%s has lost the closure: %s", n.name, f.Sentence)
			}
			return !f.FromSummary
		})
		w.must(w.await(time.Minute, func() error { return n.readCounts(w.ctx, "", n.allStores()...) }))
	})
}

// savedBy says that so many of the history's reports had been saved by a time of their network's.
type savedBy struct {
	era     string
	at      time.Time
	reports int
}

// checkCovered holds a network to its import point of an origin, and reports whether it has one that leaves out no kind.
func (n *network) checkCovered(origin *network, marks []savedBy) bool {
	status, err := n.operatorClient().Status(n.w.ctx)
	if err != nil {
		return false
	}
	point, held := status.Imports[origin.name], map[client.ID]bool{}
	if point.AsOf == nil || len(point.Partial) > 0 || n.operatorClient().Observations(n.w.ctx, func(o *client.Saved) error {
		held[o.ID] = true
		return nil
	}) != nil {
		return false
	}
	for _, mark := range marks {
		for _, r := range n.w.history.reports[:mark.reports] {
			if mark.era == point.Era && point.AsOf.After(mark.at) && !r.HomeOnly && !held[r.id] {
				n.w.history.broke("P5", "%s lacks %v on %q, which its import point covers", n.name, r.key, r.Thing)
				return true
			}
		}
	}
	return true
}
