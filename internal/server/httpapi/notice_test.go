package httpapi_test

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A crew calls a bridge open under one id, and closes it under an agreed one, in a report that a store keeps at home.
func TestAKeptClosureUnderAnAgreedIDQueuesTheAllClearAbroad(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	f, partner := newFleet(t, l, 1, "crew"), l.Operator("tessaly")
	var seq uint64
	say := func(o client.Observation) client.ID {
		seq++
		o.Seq, o.Attribute = seq, "status"
		return f.save("crew", client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{o}})[0].ID
	}
	secret := say(client.Observation{Thing: "site/1", Value: client.Text("closed"), HomeOnly: true})
	say(client.Observation{Thing: "bridge/1", Value: client.Text("open")})
	for network, n := range l.Networks {
		token, err := l.Operator(network).Enrol(t.Context(), client.Enrolment{Name: "duty", Role: "officer", Authority: "Grid", Level: n.Levels[len(n.Levels)-1]})
		must(t, err)
		_, err = l.Operator(network).As(token).Same(t.Context(), client.Statement{Say: "same", Pairs: [][]string{{"bridge/1", "bridge/2"}}})
		must(t, err)
	}
	l.Settle()
	say(client.Observation{Thing: "bridge/2", Value: client.Text("closed"), Note: "see " + secret.String()})
	labtest.Await(t, "a notice under the other id", func() bool {
		fact, err := partner.Fact(t.Context(), "bridge/1", "status")
		return err == nil && !fact.Clear && fact.Rank > 0
	})
	if status, err := partner.Status(t.Context()); err != nil || status.Observations["norvale"] != 3 {
		t.Errorf("with one report and two halves of a link, the partner's status is %+v, %v", status, err)
	}
}
