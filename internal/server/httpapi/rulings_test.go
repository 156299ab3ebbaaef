package httpapi_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A court is two networks, each with a crew, and an officer of Norvale who may rule.
type court struct {
	labtest.Lab
	home, abroad *labtest.Reporter
	chief        *client.Client
}

func TestRulings(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	for name, test := range map[string]func(court, *testing.T){
		"refusals": court.refusals, "only what was seen": court.onlyWhatWasSeen, "withdrawals": court.withdrawals,
		"together": court.together, "home-only inputs": court.homeOnlyInputs, "home-only values": court.homeOnlyValues,
		"late requests": court.lateRequests, "retries": court.retries, "overlapping tries": court.overlappingTries,
		"the powerless": court.powerless, "ids in values": court.idsInValues, "what stays in force abroad": court.inForceAbroad,
		"what is reopened abroad":         court.reopenedAbroad,
		"a retry after a home-only input": court.retryAfterAHomeOnlyInput,
		"the same words on a secret":      court.sameWordsOnASecret,
		"a request after its refusal":     court.requestAfterItsRefusal,
		"requests with ids":               court.requestsWithIDs,
		"retries at home":                 court.retriesAtHome,
		"what is eased abroad":            court.easedAbroad,
	} {
		t.Run(name, func(t *testing.T) {
			c := court{Lab: l, home: l.Reporter("norvale", "crew "+name, "Roads"), abroad: l.Reporter("tessaly", "patrol "+name, "Police")}
			c.chief = c.member(t, "chief "+name, 0)
			test(c, t)
		})
	}
}

// member enrols an officer at Norvale's top level, less some steps.
func (c court) member(t *testing.T, name string, below int) *client.Client {
	const network = "norvale"
	levels := c.Networks[network].Levels
	token, err := c.Operator(network).Enrol(t.Context(), client.Enrolment{Name: name, Role: "officer", Authority: "Works", Level: levels[len(levels)-1-below]})
	must(t, err)
	return c.Operator(network).As(token)
}

// contest has the home crew disagree with the partner's "open".
func (c court) contest(thing, atHome string, homeOnly bool) {
	c.home.Say(client.Observation{Thing: thing, Value: client.Text(atHome), HomeOnly: homeOnly})
	c.abroad.Say(client.Observation{Thing: thing, Value: client.Text("open")})
	c.Settle()
}

// decision is one that says nothing of what its author saw. With no value it is a withdrawal.
func decision(thing, value string) client.Decision {
	if value == "" {
		return client.Decision{Thing: thing, Attribute: "status", Withdrawn: true, Reason: "mistaken"}
	}
	return client.Decision{Thing: thing, Attribute: "status", Value: new(client.Text(value)), Reason: "inspected"}
}

func (c court) fact(t *testing.T, network, thing string) *client.Fact {
	t.Helper()
	fact, err := c.Operator(network).Fact(t.Context(), thing, "status")
	must(t, err)
	return fact
}

// seen is a decision by someone who has just read the fact.
func (c court) seen(t *testing.T, thing, value string) client.Decision {
	d := decision(thing, value)
	d.Seen = c.fact(t, "norvale", thing).InputsDigest
	return d
}

// weighing is seen, by ids.
func (c court) weighing(t *testing.T, thing, value string) client.Decision {
	d := decision(thing, value)
	for _, in := range c.fact(t, "norvale", thing).Inputs {
		d.Weighed = append(d.Weighed, in.ID)
	}
	return d
}

// rule sends a decision twice, as a client that lost the answer would.
func rule(t *testing.T, by *client.Client, d client.Decision, want string) *client.Ruled {
	t.Helper()
	ruled, err := by.Rule(t.Context(), d)
	if err != nil || !strings.Contains(ruled.Sentence, want) {
		t.Fatalf("ruling on %s gave %+v, %v; want %q", d.Thing, ruled, err, want)
	}
	if again, err := by.Rule(t.Context(), d); err != nil || !reflect.DeepEqual(again, ruled) {
		t.Fatalf("the same request gave %+v, and then %+v, %v", ruled, again, err)
	}
	return ruled
}

func refused(t *testing.T, by *client.Client, d client.Decision, status int, detail string) {
	t.Helper()
	_, err := by.Rule(t.Context(), d)
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Status != status || !strings.Contains(e.Detail, detail) {
		t.Errorf("%+v gave %v; want %d with %q", d, err, status, detail)
	}
}

func (c court) refusals(t *testing.T) {
	early := decision("bridge/not-yet-here", "closed")
	early.Weighed = []client.ID{{1}}
	refused(t, c.chief, early, 409, "read it again")
	c.contest("bridge/1", "closed", false)
	c.home.Say(client.Observation{Thing: "line/1", Value: client.Text("down")}, client.Observation{Thing: "ferry/1", Value: client.Text("open")},
		client.Observation{Thing: "bridge/1", Attribute: "water_depth_cm", Value: client.Number(5, 0)})
	with := func(value string, change func(*client.Decision)) client.Decision {
		d := decision("bridge/1", value)
		change(&d)
		return d
	}
	depth := func(d *client.Decision) { d.Attribute, d.AllowUnlisted = "water_depth_cm", true }
	refused(t, c.Operator("norvale"), decision("bridge/1", "open"), 403, "source or officer")
	refused(t, c.member(t, "junior", 2), decision("bridge/1", "open"), 403, `needs class "professional"`)
	refused(t, c.home.Client, with("closed", func(d *client.Decision) { d.DryRun = true }), 403, "dry_run")
	refused(t, c.chief, decision("line/1", "energized"), 403, "only tessaly")
	refused(t, c.chief, decision("bridge/404", "open"), 404, "nothing has been reported")
	refused(t, c.chief, with("open", func(d *client.Decision) { d.Reason = " " }), 400, "reason: is required")
	refused(t, c.chief, with("open", func(d *client.Decision) { d.Value = nil }), 400, "value:")
	refused(t, c.chief, with("closed", func(d *client.Decision) { d.Lasts = -1 }), 400, "lasts_seconds")
	refused(t, c.chief, with(" \u200b ", func(d *client.Decision) { d.AllowUnlisted = true }), 400, "blank")
	refused(t, c.chief, with("knee deep", depth), 400, "should be a number")
	refused(t, c.chief, decision("bridge/1", "clsoed"), 422, `"closed"`)
	refused(t, c.chief, decision("ferry/1", "clsoed"), 422, "allow_unlisted")
	refused(t, c.chief, decision("bridge/1", ""), 409, "no ruling")

	if ruled := rule(t, c.chief, with("75 cm", depth), "Settled as 75 by a ruling"); !ruled.Hazard {
		t.Error("75 cm of water is no hazard")
	}
	rule(t, c.chief, decision("Bridge/1", "Closed "), `Settled as "closed" by a ruling`)
	meant := c.seen(t, "bridge/1", "foot traffic only")
	meant.AllowUnlisted = true
	rule(t, c.chief, meant, `Settled as "foot traffic only" by a ruling`)
}

func (c court) onlyWhatWasSeen(t *testing.T) {
	c.contest("bridge/2", "restricted", false)
	refused(t, c.chief, decision("bridge/2", "open"), 409, "without saying that you saw it")
	byMark, byIDs := c.seen(t, "bridge/2", "open"), c.weighing(t, "bridge/2", "open")
	c.Reporter("norvale", "latecomer", "Roads").Say(client.Observation{Thing: "bridge/2", Value: client.Text("closed")})
	refused(t, c.chief, byMark, 409, "have changed")
	rule(t, c.chief, byIDs, "did not weigh")

	// Requests that hung somewhere, and arrive after their author has ruled again.
	stalled := []client.Decision{c.weighing(t, "bridge/2", "open"), c.seen(t, "bridge/2", "open"), c.weighing(t, "bridge/2", ""), decision("bridge/2", ""), byIDs}
	refused(t, c.chief, decision("bridge/2", "closed"), 409, "replace your ruling")
	closed := c.weighing(t, "bridge/2", "closed")
	closed.Lasts = 3600
	ruled := rule(t, c.chief, closed, `Settled as "closed" by a ruling`)
	for _, d := range stalled {
		refused(t, c.chief, d, 409, "")
	}
	refused(t, c.member(t, "deputy", 0), decision("bridge/2", "open"), 409, "without saying")
	if first := c.fact(t, "norvale", "bridge/2").Inputs[0]; first.ID != ruled.ID || first.Ruling.Lasts != 3600 || !first.Hazard {
		t.Errorf("the first input is %+v", first)
	}
}

func (c court) withdrawals(t *testing.T) {
	c.contest("bridge/3", "closed", false)
	deputy := c.member(t, "second", 0)
	rule(t, deputy, c.weighing(t, "bridge/3", "open"), `Settled as "open" by a ruling`)
	first := rule(t, c.chief, c.seen(t, "bridge/3", "closed"), `Settled as "closed" by a ruling`)
	rule(t, c.chief, c.seen(t, "bridge/3", "restricted"), `Settled as "restricted" by a ruling`)

	trial := c.seen(t, "bridge/3", "")
	trial.DryRun = true
	if foretold := rule(t, c.chief, trial, `Settled as "open" by a ruling`); !foretold.Clear || c.fact(t, "norvale", "bridge/3").InputsDigest != trial.Seen {
		t.Errorf("a dry run gave %+v, or changed the fact", foretold)
	}
	rule(t, c.chief, c.seen(t, "bridge/3", ""), `Settled as "open" by a ruling`)
	refused(t, deputy, decision("bridge/3", ""), 409, "replace your ruling")
	rule(t, deputy, c.weighing(t, "bridge/3", ""), "Contested")

	var history answer.History
	norvale := c.Networks["norvale"]
	_, _, body := c.Get(norvale.URLs[0]+"/v1/history?thing=bridge/3&attribute=status&limit=2&notes_of="+first.ID.String(), norvale.OperatorToken)
	must(t, json.Unmarshal(body, &history))
	if history.Total != 7 || len(history.Observations) != 2 || history.Notes[first.ID.String()] != "inspected" {
		t.Errorf("want the newest 2 of 2 reports and 5 rulings, and an older note; got %s", body)
	}

	rule(t, deputy, c.seen(t, "bridge/3", "open"), `Settled as "open" by a ruling`)
	must(t, c.Operator("norvale").Revoke(t.Context(), "second"))
	if fact := c.fact(t, "norvale", "bridge/3"); fact.Status != "contested" {
		t.Errorf("with its officer revoked, the fact is %+v; want it contested", fact.Summary)
	}
}

func (c court) together(t *testing.T) {
	c.contest("shelter/4", "full", false)
	rule(t, c.chief, decision("shelter/4", "full"), "Contested")
	c.Settle()
	// A source that may not read can still rule on the side of caution.
	if ruled := rule(t, c.abroad.Client, decision("shelter/4", "full"), ""); ruled.Rule != "ruled" || ruled.Value != client.Text("full") || ruled.Sentence != "" {
		t.Errorf("a source was told %+v", ruled)
	}
	// It is not told the value that others have reported.
	c.home.Say(client.Observation{Thing: "bridge/4", Value: client.Text("closed"), HomeOnly: true})
	if ruled := rule(t, c.home.Client, naming(decision("bridge/4", "open"), client.ID{1}), ""); ruled.Status != "contested" || ruled.Value != (client.Value{}) || ruled.Hazard {
		t.Errorf("a source was told %+v", ruled)
	}
}

// rulingsAbroad returns the rulings on a thing that the partner holds, and checks that they name nothing else.
func (c court) rulingsAbroad(t *testing.T, thing string) (rulings []client.Saved) {
	t.Helper()
	c.Settle()
	held := map[client.ID]bool{}
	must(t, c.Operator("tessaly").Observations(t.Context(), func(o *client.Saved) error {
		if held[o.ID] = true; o.Ruling != nil {
			rulings = append(rulings, *o)
		}
		return nil
	}, client.About(thing)))
	for i, r := range rulings {
		if r.Seq != uint64(i+1) || slices.ContainsFunc(r.Ruling.Weighed, func(id client.ID) bool { return !held[id] }) {
			t.Errorf("%+v shows a sign of what stayed at home", r)
		}
	}
	return rulings
}

func (c court) homeOnlyInputs(t *testing.T) {
	c.contest("bridge/5", "restricted", true)
	ruled := rule(t, c.chief, decision("bridge/5", "closed"), `Settled as "closed" by a ruling`)
	if abroad := c.rulingsAbroad(t, "bridge/5"); ruled.Shares != client.SharesValue || len(abroad) != 1 || abroad[0].Note != "" || c.fact(t, "tessaly", "bridge/5").Rule != "ruled" {
		t.Errorf("%+v crossed as %+v; want it to hold there, without its reason", ruled, abroad)
	}
	// Another officer's ruling replaces both parts, on both sides.
	rule(t, c.member(t, "third", 0), c.weighing(t, "bridge/5", "open"), `Settled as "open" by a ruling`)
	if c.Settle(); !c.fact(t, "tessaly", "bridge/5").Clear {
		t.Errorf("the partner shows %+v", c.fact(t, "tessaly", "bridge/5").Summary)
	}
}

func (c court) homeOnlyValues(t *testing.T) {
	c.home.Say(client.Observation{Thing: "refuge/6", Value: client.Text("open"), HomeOnly: true})
	rule(t, c.chief, decision("refuge/6", "closed"), "by a ruling")
	rule(t, c.chief, c.seen(t, "refuge/6", "open"), "by a ruling")
	rule(t, c.chief, c.seen(t, "refuge/6", ""), "every report")
	if abroad := c.rulingsAbroad(t, "refuge/6"); len(abroad) > 0 {
		t.Errorf("rulings on home-only reports crossed: %+v", abroad)
	}

	c.contest("bridge/6", "closed", true)
	rule(t, c.chief, c.seen(t, "bridge/6", "open"), `Settled as "open" by a ruling`)
	ruled := rule(t, c.chief, c.seen(t, "bridge/6", "closed"), `Settled as "closed" by a ruling`)
	if abroad := c.rulingsAbroad(t, "bridge/6"); ruled.Shares != client.SharesNothing || len(abroad) != 2 || !abroad[1].Withdrawn || c.fact(t, "tessaly", "bridge/6").Rule == "ruled" {
		t.Errorf("%+v crossed as %+v; want only the ruling that it replaces taken back", ruled, abroad)
	}
	asked := c.seen(t, "bridge/6", "closed")
	asked.HomeOnly = new(false)
	ruled = rule(t, c.chief, asked, `Settled as "closed" by a ruling`)
	if abroad := c.rulingsAbroad(t, "bridge/6"); ruled.Shares != client.SharesAll || len(abroad) != 3 || abroad[2].Note != "inspected" || !c.fact(t, "tessaly", "bridge/6").Hazard {
		t.Errorf("%+v crossed as %+v; want all of it", ruled, abroad)
	}
	rule(t, c.chief, c.seen(t, "bridge/6", ""), "Contested")
	if abroad := c.rulingsAbroad(t, "bridge/6"); len(abroad) != 4 || abroad[3].Note != "" || c.fact(t, "tessaly", "bridge/6").Rule == "ruled" {
		t.Errorf("the withdrawal crossed as %+v", abroad)
	}
}
