package httpapi_test

import (
	"reflect"
	"slices"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
)

func naming(d client.Decision, ids ...client.ID) client.Decision {
	d.Weighed = ids
	return d
}

func forAnHour(d client.Decision) client.Decision {
	d.Lasts = 3600
	return d
}

// Each request is sent again after its author has moved on.
func (c court) lateRequests(t *testing.T) {
	c.home.Say(client.Observation{Thing: "bridge/20", Value: client.Text("closed")})
	opening := c.weighing(t, "bridge/20", "open")
	opened := rule(t, c.chief, opening, `Settled as "open" by a ruling`)
	withdrawal := naming(decision("bridge/20", ""), opened.ID)
	withdrawn := rule(t, c.chief, withdrawal, `Settled as "closed": every report`)
	refused(t, c.chief, opening, 409, withdrawn.ID.String())
	refused(t, c.chief, decision("bridge/20", "closed"), 409, "your withdrawal")

	// Naming the withdrawal is enough to close it again, over reports that are less cautious.
	c.Reporter("norvale", "passer-by", "Roads").Say(client.Observation{Thing: "bridge/20", Value: client.Text("open")})
	rule(t, c.chief, naming(decision("bridge/20", "closed"), withdrawn.ID), `Settled as "closed" by a ruling`)

	rule(t, c.chief, c.weighing(t, "bridge/20", "open"), `Settled as "open" by a ruling`)
	refused(t, c.chief, withdrawal, 409, "replace your ruling")
	refused(t, c.chief, decision("bridge/20", ""), 409, "replace your ruling")

	c.home.Say(client.Observation{Thing: "bridge/21", Value: client.Text("open")})
	brief, first, second := forAnHour(decision("bridge/21", "closed")), decision("bridge/21", "closed"), decision("bridge/21", "closed")
	second.Reason = "inspected again"
	rule(t, c.chief, first, "by a ruling")
	rule(t, c.chief, second, "by a ruling")
	refused(t, c.chief, brief, 409, "replace your ruling")
	refused(t, c.chief, first, 409, "replace your ruling")
}

func (c court) requestsWithIDs(t *testing.T) {
	for thing, secret := range map[string]bool{"bridge/id-1": false, "bridge/id-2": true} {
		c.home.Say(client.Observation{Thing: thing, Value: client.Text("closed")}, client.Observation{Thing: thing, Value: client.Text("closed"), HomeOnly: secret})
		closure := forAnHour(c.seen(t, thing, "closed"))
		closure.RequestID = "first"
		first := rule(t, c.chief, closure, "by a ruling")
		rule(t, c.chief, c.seen(t, thing, "open"), `Settled as "open" by a ruling`)
		if late := rule(t, c.chief, closure, `Settled as "open" by a ruling`); late.ID != first.ID || late.Shares != first.Shares {
			t.Errorf("one request was answered with %+v and %+v", first, late)
		}
		other := forAnHour(c.seen(t, thing, "closed"))
		other.RequestID, other.Reason = "first", "inspected again"
		refused(t, c.chief, other, 409, "request_id")
		other.RequestID = "second"
		rule(t, c.chief, other, `Settled as "closed" by a ruling`)
	}
}

func (c court) retries(t *testing.T) {
	// A retry weighs nothing that came after the first try.
	c.home.Say(client.Observation{Thing: "bridge/22", Value: client.Text("closed")})
	first := rule(t, c.chief, decision("bridge/22", "closed"), "by a ruling")
	c.Reporter("norvale", "inspector", "Roads").Say(client.Observation{Thing: "bridge/22", Value: client.Text("open")})
	if again := rule(t, c.chief, decision("bridge/22", "closed"), "did not weigh"); again.ID != first.ID {
		t.Errorf("one request made the rulings %v and %v", first.ID, again.ID)
	}

	// A new request in the same words is no retry: on a later mark, once the first is overruled, or as it runs out.
	c.home.Say(client.Observation{Thing: "bridge/23", Value: client.Text("open")})
	rule(t, c.chief, forAnHour(c.seen(t, "bridge/23", "closed")), "by a ruling")
	renewal := forAnHour(c.seen(t, "bridge/23", "closed"))
	c.home.Say(client.Observation{Thing: "bridge/23", Value: client.Text("open")})
	refused(t, c.chief, renewal, 409, "have changed")

	c.home.Say(client.Observation{Thing: "bridge/24", Value: client.Text("open")}, client.Observation{Thing: "bridge/25", Value: client.Text("open")})
	closure := c.weighing(t, "bridge/24", "closed")
	rule(t, c.chief, closure, "by a ruling")
	rule(t, c.member(t, "relief", 0), c.seen(t, "bridge/24", "open"), `Settled as "open" by a ruling`)
	refused(t, c.chief, closure, 409, "replace your ruling")

	brief := forAnHour(decision("bridge/25", "closed"))
	rule(t, c.chief, brief, "by a ruling")
	c.Do("advance", "50m")
	refused(t, c.chief, brief, 409, "replace your ruling")
}

// A source that may neither read nor rule gets the same answers whatever others have reported.
func (c court) powerless(t *testing.T) {
	token, err := c.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: "caller", Authority: "Public", Level: c.Networks["norvale"].Levels[0]})
	must(t, err)
	caller := c.Operator("norvale").As(token)
	c.home.Say(client.Observation{Thing: "bridge/26", Value: client.Text("closed"), HomeOnly: true})
	c.abroad.Say(client.Observation{Thing: "bridge/26", Value: client.Text("open")})
	c.Settle()
	var shares []string
	for i, thing := range []string{"bridge/26", "bridge/27"} {
		refused(t, caller, decision(thing, "closed"), 403, "needs class")
		refused(t, caller, decision(thing, ""), 409, "no ruling")
		send := func(seq int, value string) client.ID {
			receipt, err := caller.Report(t.Context(), &client.Batch{Header: intake.Header{Boot: "b"}, Observations: []client.Observation{
				{Seq: uint64(seq), Thing: thing, Attribute: "status", Value: client.Text(value), Note: "x", Ruling: &intake.Ruling{Weighed: []client.ID{{1}}}},
			}})
			if must(t, err); receipt.Results[0].Error != "" {
				t.Fatalf("on %s: %s", thing, receipt.Results[0].Error)
			}
			return receipt.Results[0].ID
		}
		ruled := rule(t, caller, naming(decision(thing, ""), send(2*i+1, "open")), "")
		send(2*i+2, "a misfit")
		if shares = append(shares, ruled.Shares); !reflect.DeepEqual(*ruled, client.Ruled{ID: ruled.ID, Shares: shares[0]}) {
			t.Errorf("on %s it was told %+v", thing, ruled)
		}
	}
}

func (c court) idsInValues(t *testing.T) {
	c.home.Say(client.Observation{Thing: "depot/28", Value: client.Text("closed"), HomeOnly: true},
		client.Observation{Thing: "bridge/28", Value: client.Text("open")})
	d := c.seen(t, "bridge/28", "keep clear, see "+c.fact(t, "norvale", "depot/28").Inputs[0].ID.String())
	d.AllowUnlisted = true
	refused(t, c.chief, d, 400, "value: has the id of a home-only report")
}

// A try that reads the fact after a weighed report has been superseded must name what one that read it before does.
func (c court) overlappingTries(t *testing.T) {
	c.home.Say(client.Observation{Thing: "bridge/29", Value: client.Text("open")})
	request := c.weighing(t, "bridge/29", "closed")
	weighed := slices.Clone(request.Weighed)
	c.home.Say(client.Observation{Thing: "bridge/29", Value: client.Text("open")})
	request.Weighed = append(request.Weighed, client.ID{1}) // which is no report of this fact, and may be anything
	made := rule(t, c.chief, request, "did not weigh")
	inputs := c.fact(t, "norvale", "bridge/29").Inputs
	saved := inputs[slices.IndexFunc(inputs, func(in client.Input) bool { return in.ID == made.ID })]
	if !slices.Equal(saved.Ruling.Weighed, weighed) {
		t.Errorf("it names %v, and the other try %v", saved.Ruling.Weighed, weighed)
	}
	if again := rule(t, c.chief, request, "did not weigh"); again.ID != made.ID {
		t.Errorf("one request made the rulings %v and %v", made.ID, again.ID)
	}
}
