package console_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// More hazards stand than a tab lists, and the new ones were seen ten minutes ago by a crew that had no signal.
func TestALateTabCountsBackdatedClosures(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	crew := l.Reporter("norvale", "crew", "County Roads")
	var standing, backdated []client.Observation
	for i := range 1000 {
		standing = append(standing, status(fmt.Sprint("road/", i), "closed"))
	}
	for i := range 5 {
		backdated = append(backdated, status(fmt.Sprint("bridge/", i), "closed"))
		backdated[i].Age = 600
	}
	crew.Say(standing...)
	b, front := behindProxy(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.see(".partner", "No other network")
	b.until(`performance.now() > 6000`) // by when the tab knows of a time at which the standing ones had their checkpoints
	var refused, answers atomic.Bool
	defer front.with(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/changes" || !r.URL.Query().Has("on") || answers.Load() {
			return false
		}
		refused.Store(true)
		return answerWith(w, http.StatusServiceUnavailable, "text/plain", "away")
	})()
	b.press("a")
	b.click("button", "Follow")
	b.see(".alerts .notice", "not following yet")
	labtest.Await(t, "the tab's first call", refused.Load)
	crew.Say(backdated...)
	answers.Store(true)
	b.until(`[...document.querySelectorAll(".alerts tbody tr.unread")].filter((row) => row.textContent.includes("bridge/")).length === 5`)
	b.until(`document.title.startsWith("(5)")`)
}
