package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// ruleAs has a new officer rule on a status as it now stands.
func (n *network) ruleAs(name, thing, value string) {
	n.Helper()
	chief := n.client(n.enrol(client.Enrolment{Name: name, Authority: "chief", Level: treaty.ExampleLevel(n.name, 4), Role: "officer"}), n.stores...)
	_, err := chief.Rule(n.Context(), client.Decision{
		Thing: thing, Attribute: "status", Value: new(client.Text(value)), Reason: "inspected", Seen: n.fact(thing).InputsDigest,
	})
	n.must(err)
}

func TestARoadThatAJoinerHadRuledClosedIsOpenInNoMembersEyesUntilTheStewardRules(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		joiner := w.found("ostia", 1)
		w.link(joiner, a)
		w.agree(nil, joiner)
		joiner.start()
		joiner.save(joiner.report("driver", 2, "road/9", "open"))
		joiner.ruleAs("chief", "road/9", "closed")
		w.agree(nil, a, b, joiner)
		w.await(2*time.Minute, a.holds(counts{joiner.name: 2}))
		if home, abroad := joiner.fact("road/9"), a.fact("road/9"); home.Value.Text != "closed" || abroad.Rank == 0 {
			w.Errorf("the road is %q at home, and %q with rank %d abroad", home.Value.Text, abroad.Value.Text, abroad.Rank)
		}
		a.ruleAs("chief", "road/9", "open")
		w.await(2*time.Minute, joiner.holds(counts{joiner.name: 2, a.name: 1}))
		for _, n := range []*network{a, joiner} {
			if f := n.fact("road/9"); f.Value.Text != "open" || f.Rank != 0 {
				w.Errorf("after the steward's ruling, %s has %q with rank %d", n.name, f.Value.Text, f.Rank)
			}
		}
	})
}

func TestDroppingAMemberOpensNothingUntilSomebodyRulesAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		b.save(b.report("crew", 3, "shelter/9", "closed"))
		b.ruleAs("chief", "shelter/9", "closed")
		w.await(time.Minute, a.holds(counts{b.name: 2}))
		a.ruleAs("chief", "shelter/9", "open")
		w.drop(b, a)
		time.Sleep(5 * time.Second)
		if f := a.fact("shelter/9"); f.Value.Text != "closed" || f.Rank == 0 {
			w.Errorf("with no new ruling, the shelter is %s %q, with rank %d", f.Status, f.Value.Text, f.Rank)
		}
		a.ruleAs("deputy", "shelter/9", "open")
		if f := a.fact("shelter/9"); f.Value.Text != "open" || f.Rank != 0 {
			w.Errorf("after a new ruling, the shelter is %s %q, with rank %d", f.Status, f.Value.Text, f.Rank)
		}
	})
}

func TestEmpoweringANetworkOpensNothingUntilItRulesAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		closure, ruling := b.report("crew", 3, "road/9", "closed"), b.report("duty", 4, "road/9", "open")
		ruling.Extra = &record.Extra{Ruling: record.NewRuling([]record.ID{closure.ID()})}
		b.save(closure, ruling)
		text, err := a.operator.Draft()
		w.must(err)
		w.agree([]byte(strings.Replace(string(text), fmt.Sprintf("by = [%q]", a.name), fmt.Sprintf("by = [%q, %q]", a.name, b.name), 1)), a, b)
		w.await(time.Minute, a.holds(counts{b.name: 2}))
		time.Sleep(5 * time.Second)
		if f := a.fact("road/9"); f.Value.Text != "closed" || f.Rank == 0 {
			w.Errorf("with no new ruling, the road is %s %q, with rank %d", f.Status, f.Value.Text, f.Rank)
		}
		b.ruleAs("chief", "road/9", "open")
		w.await(time.Minute, a.holds(counts{b.name: 3}))
		for _, in := range a.fact("road/9").Inputs {
			if in.Ruling != nil && in.Ruling.Treaty != 0 {
				w.Errorf("the ruling of %s states a version, so an earlier release cannot read it", in.Source)
			}
		}
		if f := a.fact("road/9"); f.Value.Text != "open" || f.Rank != 0 {
			w.Errorf("after a new ruling, the road is %s %q, with rank %d", f.Status, f.Value.Text, f.Rank)
		}
	})
}
