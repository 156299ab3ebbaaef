package main

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/tool/download"
)

func TestFeedsThatDifferInMoreThanTheirKeysHaveDifferentNames(t *testing.T) {
	name := func(rest string) string {
		feed, _ := (&watchFlags{Watch: "https://alerts.example/" + rest}).name()
		return feed
	}
	long := strings.Repeat("a", 60)
	if name("a?area=MD") == name("a?area=VA") || name(long+"/MD") == name(long+"/VA") || name("a?api_key=1&area=MD") != name("a?area=MD") || name("a?token=1") != "alerts.example/a" {
		t.Errorf("the names are %s, %s and %s", name("a?area=MD"), name(long+"/MD"), name("a?token=1"))
	}
}

func TestAFeedOfAlertsIsFollowedToItsLastPage(t *testing.T) {
	const entry = `<entry><content><alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>%s</identifier><sender>w</sender>
		<sent>2027-01-02T03:00:00Z</sent><status>Actual</status><msgType>Alert</msgType></alert></content></entry>`
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/1":
			fmt.Fprintf(w, `<feed><link rel="next" href="2"/>`+entry+`</feed>`, "a")
		case "/2":
			w.Header().Set("Link", "</3>; rel=next")
			fmt.Fprintf(w, `<feed>`+entry+`</feed>`, "b")
		default:
			http.NotFound(w, r)
		}
	}))
	defer server.Close()
	l := &loading{importCmd: &importCmd{watchFlags: watchFlags{Watch: server.URL + "/1", Timeout: time.Minute, MaxMiB: 1}}}
	first, err := l.fetcher().Get(t.Context(), l.Watch)
	if err != nil {
		t.Fatal(err)
	}
	if feed, _, err := l.follow(t.Context(), first, nil); err != nil || len(feed.Messages) != 2 || len(feed.Missing) != 1 || !strings.Contains(feed.Missing[0].Why.Error(), "page 3") {
		t.Errorf("the feed is %+v, %v", feed, err)
	}
}

func TestAFrozenFeedOfAlertsGivesItsAge(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Age", "259200")
		fmt.Fprint(w, "<feed></feed>")
	}))
	defer server.Close()
	l := &loading{out: bufio.NewWriter(io.Discard), importCmd: &importCmd{DryRun: true, watchFlags: watchFlags{Watch: server.URL, Timeout: time.Minute, MaxMiB: 1}}}
	if published, err := l.poll(t.Context(), new(linkedAlerts)); err != nil || published.IsZero() || time.Since(published) < 72*time.Hour {
		t.Errorf("it is dated %v, %v", published, err)
	}
}

func TestAnUndatedLinkIsReadAtEachPoll(t *testing.T) {
	var fetched atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>%d</identifier><sender>w</sender>
			<sent>2027-01-02T03:00:00Z</sent><status>Actual</status><msgType>Alert</msgType></alert>`, fetched.Add(1))
	}))
	defer server.Close()
	l := &loading{importCmd: &importCmd{watchFlags: watchFlags{Watch: server.URL, Timeout: time.Minute}}}
	page := download.List{Body: []byte(`<rss><channel><item><link>a</link><pubDate>today</pubDate></item><item><link>b</link></item></channel></rss>`)}
	_, known, _ := l.follow(t.Context(), page, nil)
	if feed, _, err := l.follow(t.Context(), page, known); err != nil || len(feed.Messages) != 2 || feed.Messages[0].Identifier != "1" || feed.Messages[1].Identifier != "3" {
		t.Errorf("the second poll gives %+v, %v", feed, err)
	}
}
