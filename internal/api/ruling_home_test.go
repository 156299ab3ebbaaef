package api_test

import (
	"fmt"
	"strings"
	"testing"

	"entente/client"
	"entente/internal/lab/labtest"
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

// A passer-by's word is too weak to stand alone, but it has reopened the ruling.
func (c court) reopenedAbroad(t *testing.T) {
	operator := c.Operator("norvale")
	token, err := operator.Enrol(t.Context(), client.Enrolment{Name: "bystander", Authority: "Public", Level: c.Networks["norvale"].Levels[0]})
	must(t, err)
	passerBy := c.Reporter("norvale", "the bystander's phone", "Roads")
	passerBy.Client = operator.As(token)
	say := func(r *labtest.Reporter, thing, value string) {
		r.Say(client.Observation{Thing: thing, Value: client.Text(value)})
	}
	for thing, h := range map[string]struct {
		atHome string
		lasts  bool
		abroad string
	}{"bridge/200": {"closed", true, "closed"}, "bridge/201": {"restricted", true, "closed"}, "bridge/202": {"open", false, "closed"}} {
		decide := func(value string, homeOnly bool) {
			fact, err := operator.Fact(t.Context(), thing, "status")
			must(t, err)
			d := decision(thing, value)
			if d.Seen, d.HomeOnly = fact.InputsDigest, &homeOnly; homeOnly && !h.lasts {
				d = forAnHour(d)
			}
			rule(t, c.chief, d, "by a ruling")
		}
		say(c.home, thing, "open")
		decide("open", false)
		say(passerBy, thing, "closed")
		decide(h.atHome, true)
		c.Settle()
		got, err := c.Operator("tessaly").Fact(t.Context(), thing, "status")
		if must(t, err); got.Value != client.Text(h.abroad) {
			t.Errorf("%+v: the partner shows %+v", h, got.Summary)
		}
	}
}
