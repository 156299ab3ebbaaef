package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// The last ruling of each history is home-only. A ruling that ends in "/1h" lasts that long.
func (c court) inForceAbroad(t *testing.T) {
	histories := []struct{ kind, attribute, reports, rulings, abroad string }{
		{"road", "status", "open", "closed flooded", "closed"},
		{"bridge", "status", "open", "restricted closed", "restricted"},
		{"bridge", "status", "open", "closed restricted", "closed"},
		{"bridge", "status", "open", "closed open/1h", "closed"},
		{"bridge", "status", "open", "closed closed/1h", "closed"},
		{"bridge", "status", "open", "closed open", "open"},
		{"road", "status", "open", "closed open/1h flooded", "closed"},
		{"bridge", "status", "closed", "open open/1h", "closed"},
		{"bridge", "status", "closed open", "restricted closed", "closed"},
		{"bridge", "load_limit_t", "40", "5 3", "5"},
		{"bridge", "load_limit_t", "40", "5 10", "5"},
		{"bridge", "load_limit_t", "5", "40 3", "5"},
		{"bridge", "load_limit_t", "5 60 5", "40 3", "5"},
	}
	value := func(word string) (v client.Value) {
		if v.UnmarshalJSON([]byte(word)) != nil {
			return client.Text(word)
		}
		return v
	}
	fact := func(network string, n int) *client.Fact {
		fact, err := c.Operator(network).Fact(t.Context(), fmt.Sprint(histories[n].kind, "/", 100+n), histories[n].attribute)
		must(t, err)
		return fact
	}
	crews := []*labtest.Reporter{c.home, c.Reporter("norvale", "second crew", "Roads"), c.Reporter("norvale", "third crew", "Roads")}
	for n, h := range histories {
		thing := fmt.Sprint(h.kind, "/", 100+n)
		for k, word := range strings.Fields(h.reports) {
			crews[k].Say(client.Observation{Thing: thing, Attribute: h.attribute, Value: value(word)})
		}
		words := strings.Fields(h.rulings)
		for k, word := range words {
			word, timed := strings.CutSuffix(word, "/1h")
			d := client.Decision{Thing: thing, Attribute: h.attribute, Value: new(value(word)), Reason: "inspected",
				Seen: fact("norvale", n).InputsDigest, HomeOnly: new(k == len(words)-1)}
			if timed {
				d = forAnHour(d)
			}
			if ruled := rule(t, c.chief, d, "by a ruling"); ruled.Value != *d.Value {
				t.Errorf("%+v gave %+v", h, ruled)
			}
		}
	}
	c.Settle()
	for n, h := range histories {
		if got := fact("tessaly", n); got.Value != value(h.abroad) {
			t.Errorf("%+v: the partner shows %+v", h, got.Summary)
		}
	}
}

// passerBy enrols a source at its network's lowest level.
func (c court) passerBy(t *testing.T, network, name string) *labtest.Reporter {
	operator := c.Operator(network)
	token, err := operator.Enrol(t.Context(), client.Enrolment{Name: name, Authority: "Public", Level: c.Networks[network].Levels[0]})
	must(t, err)
	r := c.Reporter(network, name+"'s phone", "Roads")
	r.Client = operator.As(token)
	return r
}

// A passer-by's word is too weak to stand alone, but it has reopened the ruling.
func (c court) reopenedAbroad(t *testing.T) {
	here, there := c.passerBy(t, "norvale", "bystander"), c.passerBy(t, "tessaly", "bystander")
	// story returns what the partner shows once a home-only ruling has followed a ruling of "open" and a weak closure.
	story := func(thing, reported, ruled string, weak *labtest.Reporter, takenBack bool) *client.Fact {
		decide := func(value string, homeOnly bool) {
			fact, err := c.Operator("norvale").Fact(t.Context(), thing, "status")
			must(t, err)
			d := decision(thing, value)
			if d.Seen, d.HomeOnly = fact.InputsDigest, &homeOnly; homeOnly && value == "open" {
				d = forAnHour(d)
			}
			rule(t, c.chief, d, "by a ruling")
		}
		c.home.Say(client.Observation{Thing: thing, Value: client.Text(reported)})
		decide("open", false)
		c.Settle()
		weak.Say(client.Observation{Thing: thing, Value: client.Text("closed"), HomeOnly: weak == there})
		if decide(ruled, true); takenBack {
			weak.Say(client.Observation{Thing: thing, Withdrawn: true})
		}
		c.Settle()
		fact, err := c.Operator("tessaly").Fact(t.Context(), thing, "status")
		must(t, err)
		return fact
	}
	for n, ruled := range []string{"closed", "restricted", "open"} {
		if got := story(fmt.Sprint("bridge/", 200+n), "open", ruled, here, false); !got.Hazard {
			t.Errorf("after a ruling of %s at home, the partner shows %+v", ruled, got.Summary)
		}
	}
	if got := story("bridge/210", "restricted", "restricted", here, true); got.Value != client.Text("restricted") {
		t.Errorf("the ruling that was given up has come back: %+v", got.Summary)
	}
	story("bridge/211", "open", "closed", there, false)
	c.isWithheld(t, "bridge/211", "closed", "open")

	c.home.Say(client.Observation{Thing: "bridge/212", Value: client.Text("open")})
	rule(t, c.chief, c.seen(t, "bridge/212", "open"), "by a ruling")
	d := c.seen(t, "bridge/212", "closed")
	d.HomeOnly = new(true)
	rule(t, c.chief, d, "by a ruling")
	here.Say(client.Observation{Thing: "bridge/212", Value: client.Text("closed")})
	c.Settle()
	c.isWithheld(t, "bridge/212", "closed", "open")
}

// The partner shows a passer-by's word only while it reopens the first ruling, which would outweigh the crew again without it.
func (c court) easedAbroad(t *testing.T) {
	weak := c.passerBy(t, "norvale", "onlooker")
	for attribute, v := range map[string]struct{ reported, ruled, grave client.Value }{
		"status":       {client.Text("restricted"), client.Text("open"), client.Text("closed")},
		"load_limit_t": {client.Number(20, 0), client.Number(40, 0), client.Number(3, 0)},
	} {
		const thing = "bridge/220"
		read := func(network string) *client.Fact {
			c.Settle()
			fact, err := c.Operator(network).Fact(t.Context(), thing, attribute)
			must(t, err)
			return fact
		}
		decide := func(value client.Value, homeOnly bool) client.Decision {
			return client.Decision{Thing: thing, Attribute: attribute, Value: &value, Reason: "inspected", Seen: read("norvale").InputsDigest, HomeOnly: &homeOnly}
		}
		c.home.Say(client.Observation{Thing: thing, Attribute: attribute, Value: v.reported})
		rule(t, c.chief, decide(v.ruled, false), "by a ruling")
		weak.Say(client.Observation{Thing: thing, Attribute: attribute, Value: v.grave})
		refused(t, c.chief, decide(v.grave, true), 400, "other networks would go from")
		if got := read("tessaly"); got.Value != v.grave || got.Rank == 0 {
			t.Errorf("the partner shows %+v", got.Summary)
		}

		// What the refusal advises.
		rule(t, c.chief, decide(v.grave, false), "by a ruling")
		rule(t, c.chief, decide(v.grave, true), "by a ruling")
		weak.Say(client.Observation{Thing: thing, Attribute: attribute, Withdrawn: true})
		if got := read("tessaly"); got.Value != v.grave {
			t.Errorf("in the end the partner shows %+v", got.Summary)
		}
	}
}
