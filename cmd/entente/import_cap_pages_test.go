package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"
)

func TestAnEndlessFeedOfAlertsIsMissingOnlyItsOldest(t *testing.T) {
	for _, c := range []struct {
		step, days, missing int
		behind              bool
	}{{step: 0}, {step: 1, days: -1, missing: 1, behind: true}, {step: 1, days: 1, missing: 1}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			page, _ := strconv.Atoi(r.URL.Path[1:])
			fmt.Fprintf(w, `<feed><link rel="next" href="%d"/><entry><content><alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>%d</identifier>
				<sender>w</sender><sent>%s</sent><status>Actual</status><msgType>Alert</msgType></alert></content></entry></feed>`,
				page+c.step, page, time.Date(2026, 6, page*c.days, 0, 0, 0, 0, time.UTC).Format(time.RFC3339))
		}))
		t.Cleanup(server.Close)
		l := &loading{importCmd: &importCmd{watchFlags: watchFlags{Watch: server.URL + "/1", Timeout: time.Minute, MaxMiB: 1}}}
		first, err := l.fetcher().Get(t.Context(), l.Watch)
		if err != nil {
			t.Fatal(err)
		}
		if feed, _, err := l.follow(t.Context(), first, nil); err != nil || len(feed.Missing) != c.missing || c.missing > 0 && feed.Missing[0].Behind != c.behind {
			t.Errorf("%+v lacks %+v, %v", c, feed.Missing, err)
		}
	}
}
