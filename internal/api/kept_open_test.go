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
