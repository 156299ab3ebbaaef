package doubts_test

import (
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A web map's route is not among the ways, since it has its own token and columns, and is never stale.
func TestAWebMapTellsOfTwinsAndImports(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	token, err := s.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: "public", Role: "map"})
	s.must(err)
	secret := placed("bridge/SECRET", "closed")
	secret.HomeOnly = true
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/1", "open"), placed("bridge/A7", "open"), placed("bridge/a7", "closed"), placed("bridge/secret", "open"), secret)
	s.Settle()
	for _, layer := range []string{"points", "lines", "areas"} {
		r := s.read(way{route: "/v1/map", query: "token=" + token + "&layer=" + layer}, "", "")
		for thing, want := range map[string]any{"bridge/1": "clear", "bridge/A7": "not clear", "bridge/a7": "hazard", "bridge/secret": nil} {
			if v := r.verdict(thing); v["safety"] != want {
				t.Errorf("the %s show %s as %v", layer, thing, v)
			}
		}
		if strings.Contains(r.text, "SECRET") || r.warning != "" || !r.says("tessaly") {
			t.Errorf("the %s give a home-only twin away, or have no import point: %s %s", layer, r.warning, r.text)
		}
	}
}
