package webhook

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

func TestWhatASourceWroteIsNotMarkup(t *testing.T) {
	for text, want := range map[string]string{
		"橋/1207 water_depth_cm -41.5":     "橋/1207 water_depth_cm -41.5",
		"<!channel> @all\n[a](b.example)": "··channel· ·all··a··b·example·",
		strings.Repeat("é", 81):           strings.Repeat("é", 80) + "…",
	} {
		if got := inert(text); got != want {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestATextSaysWhyAnAllClearIsInDoubt(t *testing.T) {
	got := textOf(&answer.Escalation{Notice: answer.Notice{Network: "norvale", Open: 9, Raised: 3}, Cases: []answer.Summary{
		{Key: answer.Key{Thing: "bridge/7", Attribute: "status"}, Status: "settled", Value: record.TextValue("open"), Reasons: []string{"revoked"}},
	}})
	if want := "Needs a decision: bridge/7 status is open (settled). In doubt: revoked.\nNot named here: 2. See the console."; !strings.HasSuffix(got, want) {
		t.Errorf("the text is %q", got)
	}
}

func TestRetryAfter(t *testing.T) {
	const date = "Wed, 06 Jan 2027 09:00:00 GMT"
	for asked, want := range map[string]time.Duration{"90": 90 * time.Second, "Wed, 06 Jan 2027 09:02:00 GMT": 2 * time.Minute, "soon": 0} {
		if got := waitAskedIn(http.Header{"Retry-After": {asked}, "Date": {date}}, time.Unix(0, 0)); got != want {
			t.Errorf("%q is a wait of %v", asked, got)
		}
	}
}

func TestEachAttemptHasAConnectionOfItsOwn(t *testing.T) {
	from := make(chan string, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { from <- r.RemoteAddr }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	for range cap(from) {
		if _, err := post(t.Context(), server.Client().Transport, hook{URL: server.URL, Secret: client.NewSecret()}, &message{}); err != nil {
			t.Fatal(err)
		}
	}
	if first := <-from; first == <-from {
		t.Errorf("both came from %s", first)
	}
}
