package httpapi_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/lab/labtest"
)

// isWithheld checks that a fact is queued at home for what the partner shows.
func (c court) isWithheld(t *testing.T, thing, atHome, abroad string) {
	t.Helper()
	here, there := c.fact(t, "norvale", thing), c.fact(t, "tessaly", thing)
	if here.Value != client.Text(atHome) || here.Rank == 0 || !slices.Contains(here.Reasons, "withheld") || here.Withheld.Abroad != client.Text(abroad) {
		t.Errorf("at home, %s is %+v", thing, here.Verdict)
	}
	if there.Value != client.Text(abroad) || there.Withheld != nil {
		t.Errorf("abroad, %s is %+v", thing, there.Verdict)
	}
}

func TestWhatPartnersAreNotToldIsQueuedOnEveryRouteAtHomeAndOnNoOther(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	c, crew := court{Lab: l}, l.Reporter("norvale", "crew", "Roads")
	operator, chief := l.Operator("norvale"), c.member(t, "chief", 0)
	home := l.Networks["norvale"]
	s := site{l, operator, home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	for _, thing := range []string{"bridge/1", "bridge/2"} {
		crew.Say(client.Observation{Thing: thing, Value: client.Text("restricted")})
		crew.Say(client.Observation{Thing: thing, Value: client.Text("closed"), HomeOnly: true})
	}
	crew.Say(client.Observation{Thing: "refuge/1", Value: client.Text("closed"), HomeOnly: true}) // of which partners know nothing
	digest := l.Settle().PictureDigest
	c.isWithheld(t, "bridge/1", "closed", "restricted")
	routes := map[string]bool{
		"/v1/fact?thing=bridge/1&attribute=status": true, "/v1/thing?thing=bridge/1": true, "/v1/facts": true, "/v1/things": true,
		"/v1/contested": true, "/v1/changes": true, "/v1/export?format=csv&home_only=true": true, "/v1/export?format=geojson&home_only=true": true,

		"/v1/export?format=csv&shareable=true": false, "/v1/export?format=geojson&shareable=true": false, "/v1/status": false,
		"/v1/evidence?thing=bridge/1": false, "/v1/prov?thing=bridge/1": false, "/v1/observations?shareable=true": false,
	}
	shows := func(queued bool) {
		t.Helper()
		for route, atHome := range routes {
			status, body := s.call(t, "GET "+route, s.token, "")
			if status != http.StatusOK || strings.Contains(body, "withheld") != (atHome && queued) || !atHome && strings.Contains(body, "north road") {
				t.Errorf("%s gives %d: %.600s", route, status, body)
			}
		}
	}
	shows(true)

	a := client.Acknowledgement{Thing: "bridge/1", Attribute: "status", Seen: "0", Reason: "they use the north road"}
	for want, by := range map[int]*client.Client{http.StatusConflict: chief, http.StatusForbidden: crew.Client} {
		if _, err := by.Acknowledge(t.Context(), a); !hasStatus(err, want) {
			t.Errorf("got %v, want %d", err, want)
		}
	}
	forged := &client.Batch{Header: client.Header{Boot: record.AcknowledgementBoot}, Observations: []client.Observation{{Seq: 1, Thing: "bridge/1", Attribute: "status", Withdrawn: true}}}
	if _, err := crew.Report(t.Context(), forged); !hasStatus(err, http.StatusBadRequest) {
		t.Errorf("a source's own acknowledgement gave %v", err)
	}
	a.Seen = c.fact(t, "norvale", "bridge/1").InputsDigest
	junior := c.member(t, "junior", len(home.Levels)-1) // who may not rule
	for range 2 {
		if fact, err := junior.Acknowledge(t.Context(), a); err != nil || fact.Rank > 0 || !fact.Hazard {
			t.Fatalf("the acknowledgement gave %+v, %v", fact, err)
		}
	}
	if l.Settle().PictureDigest != digest {
		t.Error("an acknowledgement changed the digest that networks compare")
	}

	d := c.seen(t, "bridge/2", "closed")
	d.HomeOnly = new(false)
	rule(t, chief, d, "by a ruling")
	if l.Settle(); !c.fact(t, "tessaly", "bridge/2").Hazard {
		t.Error("the shared ruling did not close it abroad")
	}
	shows(false)
}

func hasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == status
}
