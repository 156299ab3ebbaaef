package webhook_test

import (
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

	"entente/client"
	"entente/internal/lab/labtest"
)

// A desk receives one hook's messages, and drops those that it has had.
type desk struct {
	client.Webhook
	mu       sync.Mutex
	refusals int      // still to make
	ids      []string // of every attempt
	messages []client.Escalation
}

func newDesk(t testing.TB, refusals int) *desk {
	d := &desk{Webhook: client.Webhook{Name: "desk", Secret: client.NewSecret(), EverySeconds: 1}, refusals: refusals}
	signer, _ := standardwebhooks.NewWebhook(d.Secret)
	taken := map[string]bool{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var m client.Escalation
		if err := signer.Verify(body, r.Header); err != nil || json.Unmarshal(body, &m) != nil {
			t.Errorf("%v: %s", err, body)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		id := r.Header.Get("Webhook-Id")
		if d.ids = append(d.ids, id); d.refusals > 0 {
			d.refusals--
			w.WriteHeader(http.StatusBadGateway)
		} else if !taken[id] {
			taken[id], d.messages = true, append(d.messages, m)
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
	raised, closed := 0, []string(nil)
	for _, m := range ours.await(t, roads)[len(merged):] {
		raised, closed = raised+m.Raised, append(closed, m.ClosedCases...)
	}
	if raised != 2 || !slices.Contains(closed, first.Case) || len(slices.Compact(closed)) != 3 {
		t.Errorf("through the sender's death, return and pause, %d were raised and %q closed", raised, closed)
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
