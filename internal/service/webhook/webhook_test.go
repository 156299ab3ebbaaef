package webhook_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A desk receives one hook's messages, and drops those that it has had.
type desk struct {
	client.Webhook
	mu       sync.Mutex
	refusals int      // still to make
	mute     bool     // it takes messages, but its sender never learns that
	limit    int      // on a body, if any
	ids      []string // of every attempt
	bodies   string
	messages []client.Escalation
}

func newDesk(t testing.TB, refusals int) *desk {
	d := &desk{Webhook: client.Webhook{Name: "desk", Secret: client.NewSecret(), EverySeconds: 1}, refusals: refusals}
	signer, _ := standardwebhooks.NewWebhook(d.Secret)
	taken, bodyOf := map[string]bool{}, map[string]string{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var m client.Escalation
		if err := signer.Verify(body, r.Header); err != nil || json.Unmarshal(body, &m) != nil {
			t.Errorf("%v: %s", err, body)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		id := r.Header.Get("Webhook-Id")
		if other, seen := bodyOf[id]; seen && other != string(body) {
			t.Errorf("one id has two bodies:\n%s\n%s", other, body)
		}
		bodyOf[id] = string(body)
		if d.ids = append(d.ids, id); d.limit > 0 && len(body) > d.limit {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		} else if d.refusals > 0 {
			d.refusals--
			w.WriteHeader(http.StatusBadGateway)
		} else if !taken[id] {
			taken[id], d.messages = true, append(d.messages, m)
		}
		if d.bodies += string(body); d.mute {
			w.WriteHeader(http.StatusGatewayTimeout)
		}
	}))
	t.Cleanup(server.Close)
	d.URL = server.URL + "/hook"
	return d
}

// await returns the messages, once the last says that this many cases are open.
func (d *desk) await(t testing.TB, open int) (all []client.Escalation) {
	t.Helper()
	labtest.Await(t, fmt.Sprint("news of ", open, " open cases"), func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		all = slices.Clone(d.messages)
		return len(all) > 0 && all[len(all)-1].Open == open
	})
	return all
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEscalationsReachPeople(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	operator, ours, theirs := l.Operator("norvale"), newDesk(t, 2), newDesk(t, 0)
	must(t, operator.SetWebhook(t.Context(), ours.Webhook))
	must(t, l.Operator("tessaly").SetWebhook(t.Context(), theirs.Webhook))
	crew, patrol := l.Reporter("norvale", "crew", "Roads"), l.Reporter("tessaly", "patrol", "Police")
	report := func(r *labtest.Reporter, value string, things ...string) {
		all := make([]client.Observation, len(things))
		for i, thing := range things {
			all[i] = client.Observation{Thing: thing, Value: client.Text(value)}
		}
		r.Say(all...)
	}

	report(crew, "open", "bridge/1")
	report(patrol, "closed", "bridge/1")
	first := ours.await(t, 1)[0].Cases[0]
	fact, err := operator.Fact(t.Context(), "bridge/1", "status")
	must(t, err)
	if other := theirs.await(t, 1)[0].Cases[0]; first.Case == "" || first.Case != other.Case || first.Case != fact.Case || first.Status != "contested" {
		t.Errorf("the case is %+v here, %+v there, and %q in the API", first, other, fact.Case)
	}
	ours.mu.Lock()
	if ids := ours.ids; len(ids) < 3 || ids[0] != ids[2] {
		t.Errorf("two refusals led to attempts %q", ids)
	}
	ours.mu.Unlock()

	const roads = 6000
	var things []string
	for i := range roads {
		things = append(things, fmt.Sprint("road/", i))
	}
	l.Do("cut")
	report(crew, "open", things...)
	report(patrol, "closed", things...)
	l.Do("heal")
	merged := ours.await(t, 1+roads)
	if len(merged) > 10 {
		t.Errorf("a merge sent %d messages", len(merged))
	}
	var sender string
	labtest.Await(t, "the last message to be recorded", func() bool {
		hooks, err := operator.Webhooks(t.Context())
		must(t, err)
		for _, s := range hooks.Webhooks[0].Senders {
			if s.Sent == merged[len(merged)-1].Number {
				sender = s.Store
				return true
			}
		}
		return false
	})

	l.Do("kill", sender)
	report(crew, "open", "bridge/2", "bridge/3")
	report(patrol, "closed", "bridge/2", "bridge/3")
	ours.await(t, 3+roads)
	l.Do("start", sender)
	report(crew, "closed", "bridge/1")
	ours.await(t, 2+roads)
	l.Do("pause", sender)
	report(crew, "closed", "bridge/2")
	ours.await(t, 1+roads)
	l.Do("resume", sender)
	report(crew, "closed", "bridge/3")
	raised, closed := map[string]uint64{}, map[string]uint64{} // the number of the first message that told each
	for _, m := range ours.await(t, roads)[len(merged):] {
		// What a sender delivered and could not record is told again, under that number or the next.
		tell := func(told map[string]uint64, id string) {
			if told[id] = cmp.Or(told[id], m.Number); m.Number > told[id]+1 {
				t.Errorf("message %d repeats %s from message %d", m.Number, id, told[id])
			}
		}
		for _, c := range m.Cases {
			tell(raised, c.Case)
		}
		for _, id := range m.ClosedCases {
			tell(closed, id)
		}
		if m.Raised != len(m.Cases) {
			t.Errorf("message %d raises %d cases and names %d", m.Number, m.Raised, len(m.Cases))
		}
	}
	if len(raised) != 2 || closed[first.Case] == 0 || len(closed) != 3 {
		t.Errorf("through the sender's death, return and pause, %v were raised and %v closed", raised, closed)
	}

	for field, bad := range map[string]client.Webhook{
		"name":          {Name: "a b", URL: ours.URL, Secret: ours.Secret},
		"url":           {Name: "a", URL: strings.Replace(ours.URL, "http", "ftp", 1), Secret: ours.Secret},
		"secret":        {Name: "a", URL: ours.URL, Secret: "whsec_c2hvcnQ="},
		"every_seconds": {Name: "a", URL: ours.URL, Secret: ours.Secret, EverySeconds: -1},
	} {
		if err := operator.SetWebhook(t.Context(), bad); !client.Refused(err) || !strings.Contains(err.Error(), field+": ") {
			t.Errorf("a bad %s gave %v", field, err)
		}
	}
	if err := crew.SetWebhook(t.Context(), ours.Webhook); !client.Refused(err) {
		t.Errorf("a source set a webhook: %v", err)
	}
	must(t, operator.RemoveWebhook(t.Context(), ours.Name))
	if hooks, err := operator.Webhooks(t.Context()); err != nil || len(hooks.Webhooks) != 0 {
		t.Errorf("after removal: %v, %v", hooks, err)
	}
}

func status(thing, value string, homeOnly bool) client.Observation {
	return client.Observation{Thing: thing, Value: client.Text(value), HomeOnly: homeOnly}
}

func TestAMessageSaysWhatHappenedAndKeepsHomeOnlyAtHome(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operator, outside, inside := l.Operator("norvale"), newDesk(t, 0), newDesk(t, 0)
	inside.Name, inside.HomeOnly = "inside", true
	crew, patrol := l.Reporter("norvale", "crew", "Roads"), l.Reporter("norvale", "patrol", "Police")
	agent := l.Reporter("norvale", "secret-agent", "Secret Service")
	placed := status("bridge/7", "closed", true)
	placed.Location = []byte(`{"type":"Point","coordinates":[12.3456,60]}`)
	crew.Say(status("bridge/7", "open", false), status("bridge/secret", "open", false))
	patrol.Say(status("bridge/7", "closed", false))
	agent.Say(placed, status("bridge/secret", "closed", true))
	must(t, operator.SetWebhook(t.Context(), outside.Webhook))
	must(t, operator.SetWebhook(t.Context(), inside.Webhook))

	if m := outside.await(t, 2)[0]; len(m.Cases) != 1 || m.Withheld != 1 || !strings.Contains(m.Text, "bridge/7 status is closed (contested, a hazard)") {
		t.Errorf("the first message is %+v", m)
	}
	if m := inside.await(t, 2)[0]; len(m.Cases) != 2 || m.Withheld != 0 || !m.Cases[0].HomeOnly {
		t.Errorf("inside, the first message is %+v", m)
	}
	agent.Say(status("bridge/7", "open", true), status("bridge/secret", "open", true))
	outside.await(t, 1)
	patrol.Say(status("bridge/7", "open", false))
	all := outside.await(t, 0)
	if m := all[len(all)-1]; len(m.Resolved) != 1 || m.Resolved[0].Thing != "bridge/7" || m.Resolved[0].Value != client.Text("open") ||
		!strings.Contains(m.Text, "Left the queue: bridge/7 status is open (settled)") || strings.Contains(m.Text, "closed") {
		t.Errorf("the last message is %+v", m)
	}
	outside.mu.Lock()
	defer outside.mu.Unlock()
	for _, secret := range []string{"ecret", "12.3456", "home_only", inside.await(t, 0)[0].Cases[1].Case} {
		if strings.Contains(outside.bodies, secret) {
			t.Errorf("%q went out: %s", secret, outside.bodies)
		}
	}
}

// Each message arrives, and its sender ends before it can record that.
func TestSendersThatDieInARowLoseNoNotice(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operator, d := l.Operator("norvale"), newDesk(t, 0)
	d.mute = true
	crew, patrol := l.Reporter("norvale", "crew", "Roads"), l.Reporter("norvale", "patrol", "Police")
	crew.Say(status("bridge/7", "open", false))
	for i, value := range []string{"closed", "open", "closed"} {
		patrol.Say(status("bridge/7", value, false))
		hook := d.Webhook
		hook.EverySeconds += i // a new sender, which knows only the record
		must(t, operator.SetWebhook(t.Context(), hook))
		if all := d.await(t, 1-i%2); len(all) != i+1 {
			t.Fatalf("after %d changes the receiver has taken %d messages", i+1, len(all))
		}
	}
}

func TestACallThatIsRepeatedLateBringsNoWebhookBack(t *testing.T) {
	t.Parallel()
	operator, hook := labtest.Start(t, 1, 1, "norvale", "tessaly").Operator("norvale"), newDesk(t, 0).Webhook
	hook.Nonce = "once"
	must(t, operator.SetWebhook(t.Context(), hook))
	must(t, operator.RemoveWebhook(t.Context(), hook.Name))
	for want, nonce := range []string{"once", ""} {
		hook.Nonce = nonce
		must(t, operator.SetWebhook(t.Context(), hook))
		if hooks, err := operator.Webhooks(t.Context()); err != nil || len(hooks.Webhooks) != want {
			t.Errorf("with the nonce %q: %v, %v", nonce, hooks, err)
		}
	}
}
