package api_test

import (
	"fmt"
	"testing"

	"entente/client"
	"entente/internal/lab/labtest"
	"entente/internal/testkit/knownissue"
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
		must(t, l.Operator(network).Observations(t.Context(), func(*client.Saved) error { held++; return nil }))
		if held != sent {
			t.Errorf("%s holds %d of the crew's reports, and was sent %d", network, held, sent)
		}
	}
	for _, o := range kept {
		if f := c.fact(t, "norvale", o.Thing); f.Value != o.Value || f.Rank > 0 {
			t.Errorf("at home: %s", f.Sentence)
		}
		f := c.fact(t, "tessaly", o.Thing)
		knownissue.Shows(t, "all-clear-outlives-a-kept-closure", f.Clear, "abroad: %s", f.Sentence)
	}
}
