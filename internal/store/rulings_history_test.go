package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A docket is a fact, and the rulings on it that nobody has taken back, as each network has heard them.
type docket struct {
	thing, attribute string
	values           []record.Value // from the most cautious, which alone may be a hazard
	wariest          int            // of all that has been said
	heard            map[*network][]decided
	story            []string
}

type decided struct {
	by    *officer
	value int
	timed bool
}

type officer struct {
	*client.Client
	home *network
	name string
	gone bool // revoked, or no longer empowered
}

// rule notes what an officer's ruling allows the fact to become.
func (d *docket) rule(r decided, homeOnly bool) {
	allClear := len(d.values) - 1
	for n, heard := range d.heard {
		for k, old := range heard {
			lifts, eased := !r.timed && r.value == allClear, r.value <= old.value && d.wariest < old.value
			if homeOnly && old.by == r.by && (lifts || eased) {
				heard[k].value = allClear // it may have been taken back
			}
		}
		if !homeOnly || n == r.by.home {
			heard = append(slices.DeleteFunc(heard, func(old decided) bool { return r.timed && old.by == r.by && old.value == r.value }), r)
		}
		d.heard[n] = heard
	}
	d.wariest = min(d.wariest, r.value)
}

func (d *docket) forget(gone func(decided) bool) {
	for n, heard := range d.heard {
		d.heard[n] = slices.DeleteFunc(heard, gone)
	}
}

func (d *docket) read(n *network) *client.Fact {
	fact, err := n.api().Fact(n.Context(), d.thing, d.attribute)
	n.must(err)
	return fact
}

func (d *docket) report(n *network, source string, value int, homeOnly bool) {
	r := n.report(source, 3, d.thing, "")
	r.Attribute, r.Value, r.HomeOnly = d.attribute, d.values[value], homeOnly
	n.save(r)
	d.wariest, d.story = min(d.wariest, value), append(d.story, fmt.Sprintf("%s of %s reports %v, home-only %t", source, n.name, r.Value, homeOnly))
}

// act adds a report, a ruling or a withdrawal.
func (d *docket) act(rng *rand.Rand, by *officer) {
	value, homeOnly := rng.IntN(len(d.values)), rng.IntN(3) == 0
	decision := client.Decision{Thing: d.thing, Attribute: d.attribute, Reason: "inspected", Seen: d.read(by.home).InputsDigest}
	switch choice := rng.IntN(10); {
	case choice < 2 || by.gone:
		d.report(by.home, "scout", max(value, rng.IntN(len(d.values))), homeOnly)
		return
	case choice == 2 && slices.ContainsFunc(d.heard[by.home], func(r decided) bool { return r.by == by }):
		decision.Withdrawn = true
		d.forget(func(r decided) bool { return r.by == by })
	default:
		decision.Value, decision.HomeOnly, decision.Lasts = &d.values[value], &homeOnly, int64(rng.IntN(2)*1800)
		d.rule(decided{by, value, decision.Lasts > 0}, homeOnly)
	}
	d.story = append(d.story, fmt.Sprintf("%s rules %v for %d s, home-only %t", by.name, decision.Value, decision.Lasts, homeOnly))
	_, err := by.Rule(by.home.Context(), decision)
	by.home.must(err)
}

// check fails if a network shows something less cautious than the last ruling in force, in no queue.
func (d *docket) check(n *network) {
	if heard := d.heard[n]; len(heard) > 0 {
		if fact := d.read(n); fact.Rank == 0 && slices.Index(d.values, fact.Value) > heard[len(heard)-1].value {
			n.Fatalf("%s shows %s of %s as %v, in no queue, after:\n%s", n.name, d.attribute, d.thing, fact.Value, strings.Join(d.story, "\n"))
		}
	}
}

func TestOnlyAnActThatSaysSoLiftsARuling(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) { w.ruleAtRandom(rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func (w *world) ruleAtRandom(rng *rand.Rand) {
	a, b := w.found("norvale", 1), w.found("tessaly", 1)
	w.link(a, b)
	w.boot()
	enrol := func(n *network, name string, grade int) *officer {
		token := n.enrol(client.Enrolment{Name: name, Authority: "chief", Level: treaty.ExampleLevel(n.name, grade), Role: "officer"})
		return &officer{Client: n.client(token, n.stores...), home: n, name: name}
	}
	chief, junior, lost, partner := enrol(a, "chief", 4), enrol(a, "junior", 3), enrol(a, "lost", 4), enrol(b, "partner", 4)
	officers := []*officer{chief, junior, lost, partner}

	dockets := make([]*docket, 120)
	for k := range dockets {
		d := &docket{thing: fmt.Sprint("bridge/", k), attribute: "status", wariest: 2, heard: map[*network][]decided{a: nil, b: nil},
			values: []record.Value{record.TextValue("closed"), record.TextValue("restricted"), record.TextValue("open")}}
		if k%2 == 1 {
			d.attribute, d.values = "load_limit_t", []record.Value{record.NumberValue(3, 0), record.NumberValue(7, 0), record.NumberValue(41, 0)}
		}
		d.report(a, "crew", 2, false)
		dockets[k] = d
	}
	const rounds = 12
	revocation, amendment := 3+rng.IntN(rounds-3), 3+rng.IntN(rounds-3)
	step := func(event string, each func(k int, d *docket)) {
		for k, d := range dockets {
			if event != "" {
				d.story = append(d.story, event)
			}
			each(k, d)
		}
		time.Sleep(10 * time.Second)
		for _, d := range dockets {
			d.check(a)
			d.check(b)
		}
	}
	step("", func(int, *docket) {})
	for round := range rounds {
		step("", func(k int, d *docket) { d.act(rng, officers[(k/2+rng.IntN(3)/2*rng.IntN(4))%4]) }) // most acts on a fact are one officer's
		if round%3 == 2 {
			w.leap(time.Hour)
			time.Sleep(time.Minute)
			step("an hour passes", func(_ int, d *docket) {
				d.forget(func(r decided) bool { return r.timed })
				d.report(a, "crew", 2, false)
			})
		}
		if round == revocation {
			w.must(a.api().Revoke(w.Context(), lost.name))
			lost.gone = true
			step("lost is revoked", func(int, *docket) {})
		}
		if round == amendment {
			text, err := a.operator.Draft()
			w.must(err)
			w.agree([]byte(strings.Replace(string(text), "[[ruling]]\nclass = \"professional\"", "[[ruling]]\nclass = \"authoritative\"", 1)), a, b)
			junior.gone = true
			step("junior may no longer rule", func(int, *docket) {})
		}
	}
}
