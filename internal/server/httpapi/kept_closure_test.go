package httpapi_test

import (
	"fmt"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAStoreThatKeepsAClosureAtHomeSaysNothingInItsSourcesName(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	c, crew := court{Lab: l}, l.Reporter("norvale", "crew", "Roads")
	crew.Say(client.Observation{Thing: "line/1", Value: client.Text("down"), HomeOnly: true})
	secret := fmt.Appendf(nil, "%q", c.fact(t, "norvale", "line/1").Inputs[0].ID)
	kept := []client.Observation{
		{Thing: "bridge/1", Value: client.Text("closed"), Cites: secret},
		{Thing: "bridge/2", Value: client.Text("restricted"), Cites: secret},
		{Thing: "bridge/3", Value: client.Text("closed"), HomeOnly: true},
	}
	for _, o := range kept {
		crew.Say(client.Observation{Thing: o.Thing, Value: client.Text("open")})
		crew.Say(o)
	}
	l.Settle()
	for network, sent := range map[string]int{"norvale": 1 + 2*len(kept), "tessaly": len(kept)} {
		held := 0
		must(t, l.Operator(network).Observations(t.Context(), func(o *client.Saved) error {
			if o.Source == "crew" {
				held++
			}
			return nil
		}))
		if held != sent {
			t.Errorf("%s holds %d of the crew's reports, and was sent %d", network, held, sent)
		}
	}
	for _, o := range kept {
		c.isWithheld(t, o.Thing, o.Value.Text, "open")
		if f := c.fact(t, "tessaly", o.Thing); f.Clear != o.HomeOnly || (f.Rank == 0) != o.HomeOnly {
			t.Errorf("%s abroad: %s", o.Thing, f.Sentence)
		}
		crew.Say(client.Observation{Thing: o.Thing, Value: client.Text("open")})
	}
	l.Settle()
	for _, o := range kept {
		for _, network := range []string{"norvale", "tessaly"} {
			if f := c.fact(t, network, o.Thing); !f.Clear {
				t.Errorf("%s in %s, once the crew has reopened it: %s", o.Thing, network, f.Sentence)
			}
		}
	}
}

// The device sends no time token, so nothing proves which of its two reports is the later.
func TestARestartedDevicesKeptClosureShowsAtHome(t *testing.T) {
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
		if f := c.fact(t, "norvale", thing); f.Value != client.Text(restart.value) {
			t.Errorf("%s at home: %s", thing, f.Sentence)
		}
	}
}
