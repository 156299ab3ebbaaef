package api_test

import (
	"fmt"
	"testing"

	"entente/client"
	"entente/internal/lab/labtest"
	"entente/internal/testkit/knownissue"
)

func TestAClosureThatIsKeptHomeTakesBackItsSourcesAllClearAbroad(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	crew := l.Reporter("norvale", "crew", "Roads")
	crew.Say(client.Observation{Thing: "line/1", Value: client.Text("down"), HomeOnly: true})
	for thing, value := range map[string]string{"bridge/open": "open", "bridge/narrowed": "open", "bridge/marked": "open", "bridge/restricted": "restricted"} {
		crew.Say(client.Observation{Thing: thing, Value: client.Text(value)})
	}
	secret, err := l.Operator("norvale").Fact(t.Context(), "line/1", "status")
	must(t, err)
	for _, thing := range []string{"bridge/open", "bridge/restricted", "bridge/new"} {
		crew.Say(client.Observation{Thing: thing, Value: client.Text("closed"), Note: "cracked", Cites: fmt.Appendf(nil, "%q", secret.Inputs[0].ID)})
	}
	crew.Say(client.Observation{Thing: "bridge/narrowed", Value: client.Text("restricted"), Cites: fmt.Appendf(nil, "%q", secret.Inputs[0].ID)})
	crew.Say(client.Observation{Thing: "bridge/marked", Value: client.Text("closed"), HomeOnly: true})
	l.Settle()
	read := func(network, thing string) *client.Fact {
		f, err := l.Operator(network).Fact(t.Context(), thing, "status")
		must(t, err)
		return f
	}
	if f := read("norvale", "bridge/open"); !f.Hazard || f.Rank > 0 {
		t.Errorf("at home: %s", f.Sentence)
	}
	f := read("tessaly", "bridge/open")
	if f.Clear || f.Hazard {
		t.Errorf("abroad: %s", f.Sentence)
	}
	for _, in := range f.Inputs {
		if in.Hazard || in.Cites != nil {
			t.Errorf("the partner holds %+v", in)
		}
	}
	if f := read("tessaly", "bridge/restricted"); f.Value != client.Text("restricted") {
		t.Errorf("abroad, the restriction is gone: %s", f.Sentence)
	}
	if home, abroad := read("norvale", "bridge/narrowed"), read("tessaly", "bridge/narrowed"); home.Value != client.Text("restricted") || home.Rank > 0 || abroad.Clear || abroad.Value == home.Value {
		t.Errorf("of a kept restriction, at home: %s Abroad: %s", home.Sentence, abroad.Sentence)
	}
	if f, err := l.Operator("tessaly").Fact(t.Context(), "bridge/new", "status"); err == nil {
		t.Errorf("with no all-clear to take back, the partner has %+v", f.Inputs)
	}
	f = read("tessaly", "bridge/marked")
	knownissue.Shows(t, "all-clear-outlives-a-kept-closure", f.Clear, "the partner shows %v", f.Value)
}

// The device sends no time token, so nothing proves which of its two reports is the later.
func TestARestartedDevicesKeptClosureTakesBackItsAllClearAbroad(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	c, device := court{Lab: l}, l.Reporter("norvale", "gate", "Roads")
	device.Say(client.Observation{Thing: "line/1", Value: client.Text("down"), HomeOnly: true})
	secret := fmt.Appendf(nil, "%q", c.fact(t, "norvale", "line/1").Inputs[0].ID)
	say := func(thing, boot string, seq uint64, value string, cites []byte) {
		receipt, err := device.Report(t.Context(), &client.Batch{Header: client.Header{Boot: boot}, Observations: []client.Observation{
			{Seq: seq, Thing: thing, Attribute: "status", Value: client.Text(value), Cites: cites},
		}})
		if must(t, err); receipt.Results[0].Error != "" {
			t.Fatal(receipt.Results[0].Error)
		}
	}
	for thing, restart := range map[string]struct{ boot, value string }{
		"bridge/1": {"second", "closed"}, "bridge/2": {"second", "restricted"}, "bridge/3": {"first", "closed"},
	} {
		say(thing, "first", 5, "open", nil)
		l.Do("advance", "1m")
		say(thing, restart.boot, 1, restart.value, secret)
		l.Settle()
		if f := c.fact(t, "norvale", thing); f.Value != client.Text(restart.value) {
			t.Errorf("%s at home: %s", thing, f.Sentence)
		}
		if f := c.fact(t, "tessaly", thing); f.Status != "unknown" {
			t.Errorf("%s abroad: %s", thing, f.Sentence)
		}
		l.Do("advance", "1m")
		say(thing, restart.boot, 9, "open", nil)
		if l.Settle(); !c.fact(t, "tessaly", thing).Clear {
			t.Errorf("%s abroad, once it has opened again: %s", thing, c.fact(t, "tessaly", thing).Sentence)
		}
	}
}
