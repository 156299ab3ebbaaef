package webhook_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

// lastAlert returns the newest message, once it says that this many facts stand.
func (d *desk) lastAlert(t testing.TB, standing int) (last answer.Alert) {
	t.Helper()
	d.await(t, standing)
	d.mu.Lock()
	defer d.mu.Unlock()
	for all := json.NewDecoder(strings.NewReader(d.bodies)); all.More(); {
		last = answer.Alert{}
		must(t, all.Decode(&last))
	}
	return last
}

func TestAHookTellsOfHazardsThatBeginAndEnd(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operator, d := l.Operator("norvale"), newDesk(t, 0)
	crew, agent := l.Reporter("norvale", "crew", "Roads"), l.Reporter("norvale", "secret-agent", "Secret Service")
	d.On, d.Kind = "hazard", "bridge"
	crew.Say(status("bridge/1", "open", false), status("bridge/2", "closed", false), status("road/1", "closed", false))
	time.Sleep(2 * time.Second) // for a checkpoint, from which the earlier value is read
	must(t, operator.SetWebhook(t.Context(), d.Webhook))
	if m := d.lastAlert(t, 1); m.Type != answer.AlertType || len(m.Began) != 1 || m.Began[0].Thing != "bridge/2" {
		t.Errorf("at first: %+v", m)
	}

	crew.Say(status("bridge/1", "closed", false)) // nobody disputes it, so the queue never has it
	if m := d.lastAlert(t, 2); len(m.Began) != 1 || m.Began[0].Before == nil || m.Began[0].Before.Value != client.Text("open") ||
		!strings.Contains(m.Text, "Hazard: bridge/1 status is closed") {
		t.Errorf("when a hazard begins: %+v", m)
	}

	crew.Say(status("bridge/2", "open", false))
	if m := d.lastAlert(t, 1); len(m.Began) != 0 || len(m.Ended) != 1 || !strings.Contains(m.Text, "Hazard ended: bridge/2 status is open (settled). It was closed.") {
		t.Errorf("when a hazard ends: %+v", m)
	}

	agent.Say(status("bridge/secret", "closed", true), status("bridge/2", "closed", true))
	d.lastAlert(t, 3)
	d.mu.Lock()
	if strings.Contains(d.bodies, "ecret") || strings.Count(d.bodies, "Hazard: bridge/2") != 1 {
		t.Errorf("home-only reports left home: %s", d.bodies)
	}
	d.mu.Unlock()

	for _, bad := range []client.Webhook{{On: "weather"}, {Kind: "bridge"}} {
		bad.Name, bad.URL, bad.Secret = "bad", d.URL, d.Secret
		if err := operator.SetWebhook(t.Context(), bad); !client.Refused(err) || !strings.Contains(err.Error(), "on: ") {
			t.Errorf("%+v gave %v", bad, err)
		}
	}
}

func TestAHazardIsCalledEndedOnlyForAHarmlessValue(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	d, crew := newDesk(t, 0), l.Reporter("norvale", "crew", "Roads")
	d.On = "hazard"
	crew.Say(status("bridge/1", "closed", false), status("bridge/2", "open", false), status("alert/1", "unsafe", false),
		client.Observation{Thing: "road/1", Attribute: "starts", Value: client.Text("2027-01-02T03:10:07Z")})
	must(t, l.Operator("norvale").SetWebhook(t.Context(), d.Webhook))
	d.lastAlert(t, 2)

	crew.Say(status("bridge/1", "collapsed", false), status("bridge/2", "collapsed", false))
	if m := d.lastAlert(t, 3); len(m.Ended) != 0 || !strings.Contains(m.Text, "Possible hazard: bridge/2 status is collapsed") {
		t.Errorf("when both bridges collapse: %+v", m)
	}
	crew.Say(status("bridge/2", "closed", false))
	labtest.Await(t, "a closure after an unlisted value", func() bool { return strings.Contains(d.lastAlert(t, 3).Text, "Hazard: bridge/2 status is closed") })
	crew.Say(status("alert/1", "expired", false))
	if m := d.lastAlert(t, 2); len(m.Ended) != 1 || m.Ended[0].Thing != "alert/1" {
		t.Errorf("when a public alert expires: %+v", m)
	}
	crew.Say(client.Observation{Thing: "bridge/1", Attribute: "status", Withdrawn: true})
	if m := d.lastAlert(t, 1); strings.Contains(m.Text, "Hazard ended") || !strings.Contains(m.Text, "not known to be safe: bridge/1") {
		t.Errorf("when a report is withdrawn: %+v", m)
	}
}
