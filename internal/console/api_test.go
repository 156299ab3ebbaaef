package console_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/api"
	"entente/internal/console"
	"entente/internal/lab/labtest"
	"entente/internal/record"
)

func TestRulings(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	report(t, l, "norvale", "crew", 1, status("bridge/1", "closed"), status("line/1", "down"), status("shelter/1", "full"))
	report(t, l, "tessaly", "crew", 1, status("bridge/1", "open"), status("shelter/1", "open"))
	l.Settle()
	operator := l.Operator("norvale")
	chief := operator.As(enrol(t, l, "norvale", "chief", "officer", 0))
	decision := func(thing, value string) client.Decision {
		return client.Decision{Thing: thing, Attribute: "status", Value: new(client.Text(value)), Reason: "seen"}
	}
	rule := func(c *client.Client, d client.Decision, want string) record.ID {
		t.Helper()
		ruled, err := c.Rule(t.Context(), d)
		if err != nil || !strings.Contains(ruled.Sentence, want) {
			t.Fatalf("ruling on %s gave %+v, %v; want %q", d.Thing, ruled, err, want)
		}
		return ruled.ID
	}
	withdrawal := client.Decision{Thing: "bridge/1", Attribute: "status", Withdrawn: true, Reason: "mistaken"}

	for _, c := range []struct {
		who    *client.Client
		what   client.Decision
		status int
		detail string
	}{
		{operator, decision("bridge/1", "open"), 403, "source or officer"},
		{operator.As(enrol(t, l, "norvale", "junior", "officer", 2)), decision("bridge/1", "open"), 403, `needs class "professional"`},
		{chief, decision("line/1", "energized"), 403, "only tessaly"},
		{chief, decision("bridge/404", "open"), 404, "nothing has been reported"},
		{chief, client.Decision{Thing: "bridge/1", Attribute: "status", Value: new(client.Text("open")), Reason: " "}, 400, "reason: is required"},
		{chief, client.Decision{Thing: "bridge/1", Attribute: "status", Reason: "seen"}, 400, "value:"},
		{chief, withdrawal, 409, "no ruling"},
	} {
		_, err := c.who.Rule(t.Context(), c.what)
		if e, ok := errors.AsType[*client.Error](err); !ok || e.Status != c.status || !strings.Contains(e.Detail, c.detail) {
			t.Errorf("%+v gave %v; want %d with %q", c.what, err, c.status, c.detail)
		}
	}

	// A ruling that weighed only the report it agrees with does not hold.
	fact, err := chief.Fact(t.Context(), "bridge/1", "status")
	if err != nil {
		t.Fatal(err)
	}
	partial := decision("bridge/1", "closed")
	partial.Weighed = []record.ID{fact.Inputs[0].ID}
	rule(chief, partial, "did not weigh")

	first := rule(chief, decision("bridge/1", "open"), `Settled as "open" by a ruling`)
	if again := rule(chief, decision("bridge/1", "open"), "by a ruling"); again != first {
		t.Errorf("the same request made ruling %s and then %s", first, again)
	}
	rule(chief, decision("bridge/1", "restricted"), `Settled as "restricted" by a ruling`)
	rule(chief, withdrawal, "no value outweighs")
	rule(chief, decision("bridge/1", "open"), `Settled as "open" by a ruling`)

	rule(chief, decision("shelter/1", "open"), "Contested")
	l.Settle()
	// A source that may not read can still rule.
	rule(l.Operator("tessaly").As(enrol(t, l, "tessaly", "engineer", "source", 0)), decision("shelter/1", "open"), `Settled as "open" by a ruling`)

	secret := status("bridge/2", "closed")
	secret.HomeOnly = true
	report(t, l, "norvale", "police", 1, secret)
	rule(chief, decision("bridge/2", "closed"), "by a ruling")
	l.Settle()
	if fact, err := l.Operator("tessaly").Fact(t.Context(), "bridge/2", "status"); !client.NotFound(err) {
		t.Errorf("a ruling on a home-only report crossed: %+v, %v", fact, err)
	}

	var history answer.History
	_, body := fetch(t, "GET", l.Networks["norvale"].URLs[0]+"/v1/history?thing=bridge/1&attribute=status&limit=2&notes_of="+first.String(), l.Networks["norvale"].OperatorToken)
	if err := json.Unmarshal(body, &history); err != nil {
		t.Fatal(err)
	}
	if o := history.Observations; history.Total != 7 || len(o) != 2 || o[0].Seq != 5 || !o[1].Withdrawn || history.Notes[first.String()] != "seen" {
		t.Errorf("want the newest 2 of 2 reports and 5 rulings, and an older note; got %s", body)
	}

	if err := operator.Revoke(t.Context(), "chief"); err != nil {
		t.Fatal(err)
	}
	if fact, err = operator.Fact(t.Context(), "bridge/1", "status"); err != nil || fact.Status != "contested" {
		t.Errorf("with its officer revoked, the fact is %+v, %v; want it contested", fact, err)
	}
}

func fetch(t testing.TB, method, url, token string) (http.Header, []byte) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	resp.Header.Set("Status", resp.Status)
	return resp.Header, body
}

func TestAccess(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	officer := enrol(t, l, "norvale", "chief", "officer", 0)
	for _, c := range []struct{ method, path, token, want string }{
		{"GET", "/", "", "200"},
		{"GET", "/console/licences.txt", "", "200"},
		{"GET", "/console/features", "", "401"},
		{"GET", "/console/" + console.BasemapFile, "", "401"},
		{"GET", "/console/" + console.BasemapFile, officer, "404"},
		{"POST", "/console/cut", officer, "403"},
		{"GET", "/v1/sources", officer, "403"},
		{"GET", "/v1/nothing", officer, "404"},
	} {
		header, _ := fetch(t, c.method, l.Networks["norvale"].URLs[0]+c.path, c.token)
		if got := header.Get("Status"); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s %s: %s, want %s", c.method, c.path, got, c.want)
		}
		if policy := header.Get("Content-Security-Policy"); c.want == "200" && (!strings.Contains(policy, "default-src 'none'") || strings.Contains(policy, "unsafe")) {
			t.Errorf("%s has the policy %q", c.path, policy)
		}
	}
}

func TestOnlyALabHasFaults(t *testing.T) {
	s := &api.Server{Mux: http.NewServeMux()}
	console.Mount(s, console.Config{})
	w := httptest.NewRecorder()
	s.Mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), "POST", "/console/cut", nil))
	if w.Code != http.StatusNotFound {
		t.Errorf("a store outside a lab answers a cut with %d, want 404", w.Code)
	}
}
