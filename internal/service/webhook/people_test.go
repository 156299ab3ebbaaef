package webhook_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// An inbox has a message to a line.
type inbox struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *inbox) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *inbox) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

func (b *inbox) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	fmt.Fprintf(b, "%s\n", body)
}

func TestPeopleAreToldOfHazardsAndOfSilence(t *testing.T) {
	t.Parallel()
	labtest.Need(t, "/usr/bin/python3", "-c", "import aiosmtpd")
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operator, port := l.Operator("norvale"), fmt.Sprint(labtest.Ports(t, 1))
	inboxes := map[string]*inbox{"slack": {}, "teams": {}, "mail": {}}
	server := exec.CommandContext(t.Context(), "/usr/bin/python3", "../../../test/programs/mail.py", port)
	server.Stdout = inboxes["mail"]
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	_, err := operator.LoadAreas(t.Context(), []byte(`{"type":"FeatureCollection","features":[{"type":"Feature","properties":{"name":"Kent"},
		"geometry":{"type":"Polygon","coordinates":[[[9,59],[11,59],[11,61],[9,61],[9,59]]]}},{"type":"Feature","properties":{"name":"Sussex"},
		"geometry":{"type":"Polygon","coordinates":[[[11,59],[20,59],[20,61],[11,61],[11,59]]]}}]}`))
	must(t, err)
	named := func(thing, name string, homeOnly bool) client.Observation {
		return client.Observation{Thing: thing, Attribute: "name", Value: client.Text(name), HomeOnly: homeOnly, Location: []byte(`{"type":"Point","coordinates":[10,60]}`)}
	}
	crew := l.Reporter("norvale", "crew-7", "County Roads")
	wide := status("zone/1", "flooded", false)
	wide.Location = []byte(`{"type":"Polygon","coordinates":[[[10.9,60],[19,60],[19,60.5],[10.9,60]]]}`)
	crew.Say(wide, named("bridge/1", "St. Åse's Bridge <!channel> https://evil.example", false), status("bridge/1", "closed", false),
		named("bridge/2", "Secret name", true), status("bridge/2", "closed", false), status("bridge/secret", "closed", true))
	for name, box := range inboxes {
		hook := client.Webhook{Name: name, On: "hazard", EverySeconds: 3600, Console: "https://eoc.example/"}
		if name == "mail" {
			hook.URL, hook.From, hook.SMTP = "mailto:a@eoc.example,b@eoc.example", "entente@eoc.example", "smtp://entente:p%40ss@127.0.0.1:"+port
		} else {
			receiver := httptest.NewServer(box)
			t.Cleanup(receiver.Close)
			hook.URL, hook.Format = receiver.URL, name
		}
		must(t, operator.SetWebhook(t.Context(), hook))
	}
	hear := func(texts ...string) {
		t.Helper()
		for name, box := range inboxes {
			labtest.Await(t, fmt.Sprint(name, " to have ", texts), func() bool {
				return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(box.String(), text) })
			})
		}
	}
	hear("Hazard: St. Åse's Bridge", "in Kent ", "in Kent, Sussex", "reported by crew-7 of County Roads (norvale)", "https://eoc.example/#/why?attribute=status", "Hazard: bridge/2 status is closed")

	l.Settle()
	must(t, crew.Polled(t.Context(), client.Poll{Feed: "county", Every: 60}))
	must(t, crew.Polled(t.Context(), client.Poll{Feed: "secret list", Every: 60, HomeOnly: true}))
	l.Do("cut")
	l.Do("advance", "10m")
	hear("silence here is no all-clear", "The link to tessaly is", "The feed county has not been loaded since", "A feed is late")
	l.Do("heal")
	must(t, crew.Polled(t.Context(), client.Poll{Feed: "county", Every: 3600}))
	hear("Reports from tessaly are coming again, and the merge has ended", "The feed county is current again")

	for name, box := range inboxes {
		for _, unwanted := range []string{"ecret", "<!channel", `\u003c!channel`, "://evil"} {
			if strings.Contains(box.String(), unwanted) {
				t.Errorf("%s has %q:\n%s", name, unwanted, box)
			}
		}
		if n := strings.Count(box.String(), "The feed county has not"); n != 1 {
			t.Errorf("%s was told %d times of one late feed", name, n)
		}
	}
	if _, _, list := l.Get(l.Networks["norvale"].URLs[0]+"/v1/webhooks", l.Networks["norvale"].OperatorToken); bytes.Contains(list, []byte("p%40ss")) {
		t.Errorf("the list has the mail server's password: %s", list)
	}
	t.Log(inboxes["mail"])
	for message := range strings.Lines(inboxes["teams"].String()) {
		check := labtest.Node(t, "card.cjs")
		check.Stdin = strings.NewReader(message)
		if wrong, err := check.CombinedOutput(); err != nil || len(wrong) > 0 {
			t.Errorf("%v: %s\nin %s", err, wrong, message)
		}
	}
}
