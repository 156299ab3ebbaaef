package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestUnlistedValuesCrowdNoClosureOutOfTheSituationReport(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	all := []client.Observation{{Thing: "road/z", Attribute: "status", Value: client.Text("closed")}}
	for i := range 250 {
		all = append(all, client.Observation{Thing: fmt.Sprint("road/", i), Attribute: "status", Value: client.Text("passable")})
	}
	l.Reporter("norvale", "crew", "Roads").Say(all...)
	_, page := s.call(t, "GET /v1/sitrep", s.token, "")
	for _, want := range []string{"Hazards: 1<", "road/z", "may be hazards: 250<"} {
		if !strings.Contains(page, want) {
			t.Errorf("the report lacks %q", want)
		}
	}
}
