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
	crew.Say(client.Observation{Thing: "line/1", Value: client.Text("down"), HomeOnly: true}, client.Observation{Thing: "bridge/1", Value: client.Text("open")})
	secret, err := l.Operator("norvale").Fact(t.Context(), "line/1", "status")
	must(t, err)
	crew.Say(client.Observation{Thing: "bridge/1", Value: client.Text("closed"), Cites: fmt.Appendf(nil, "%q", secret.Inputs[0].ID)})
	l.Settle()
	abroad, err := l.Operator("tessaly").Fact(t.Context(), "bridge/1", "status")
	must(t, err)
	knownissue.Shows(t, "all-clear-outlives-a-kept-closure", abroad.Clear, "the partner shows %v", abroad.Value)
}
