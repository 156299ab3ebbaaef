package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestATabFollowsHazardsThroughAMergeAReloadAndADeadStore(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	home, abroad := l.Reporter("norvale", "crew", "County Roads"), l.Reporter("tessaly", "patrol", "Grid")
	home.Say(status("road/ford", "closed"), status("road/hill", "open"))
	l.Settle()
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.step("nothing is followed at first", func() {
		b.press("a")
		b.click(".alerts label", "road")
		b.fits("choosing alerts")
		b.click("button", "Follow")
		b.see(".alerts .story", "No hazard has begun or ended yet")
	})
	b.step("alerts are counted on any page", func() {
		b.click("nav a", "Treaty")
		l.Do("cut")
		home.Say(status("road/ford", "open"), status("road/hill", "open"), status("bridge/7", "closed"))
		abroad.Say(status("road/<b>mill</b>", "closed"))
		b.until(`document.title.startsWith("(1) Treaty")`)
		l.Do("heal")
		b.click("nav a", "Alerts2")
		b.see(".alerts tbody tr:nth-child(1)", "road/<b>mill</b>", "closed", "Grid", "tessaly", "Hazard began")
		b.see(".alerts tbody tr:nth-child(2):has(.icon.clear)", "road/ford", "closed", "open", "Hazard ended") // by a read of the present
		b.until(`document.querySelector(".alerts tbody").offsetHeight > 40`)
		b.fits("alerts")
	})
	b.step("a reload and a dead store lose none", func() {
		b.click("button", "Mark 2 as seen")
		b.until(`JSON.parse(sessionStorage["entente.alerts"]).seen === 2`)
		b.load()
		b.run(`window.standbys = %s.split(" ")`, strings.Join(l.Networks["norvale"].URLs, " "))
		b.click("nav a", "Alerts")
		b.see(".alerts tbody tr", "road/ford")
		b.see(".partner", "tessaly")
		l.Do("kill", "norvale-store-1")
		home.Say(status("road/ford", "closed"))
		b.see(".alerts tbody tr.unread:first-child", "road/ford", "Hazard began")
		b.until(`document.querySelectorAll(".alerts tbody tr").length === 2`)
	})
}

func TestOldAlertsThatComeAgainBuryNoNews(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	front := newProxy(t, l, "norvale")
	b := browse(t, front.url+"/")
	b.fill("[name=token]", enrol(t, l, "norvale", "wall", "reader", 0)+"\r")
	b.see(".brand", "norvale")
	const alert = `{"thing":%q,"attribute":"status","status":"settled","value":"closed","hazard":true,"input_count":1,"again":%v}`
	facts := []string{fmt.Sprintf(alert, "road/new", false)}
	for i := range 300 {
		facts = append(facts, fmt.Sprintf(alert, fmt.Sprint("bridge/", i), true))
	}
	var sent atomic.Bool
	defer front.with(func(w http.ResponseWriter, r *http.Request) bool {
		cursor := r.URL.Query().Get("cursor")
		return r.URL.Path == "/v1/changes" && r.URL.Query().Has("on") && cursor != "" && !sent.Swap(true) &&
			answerWith(w, http.StatusOK, "application/json", fmt.Sprintf(`{"cursor":%q,"facts":[%s]}`, cursor, strings.Join(facts, ",")))
	})()
	b.step("the news is first, and alone is counted", func() {
		b.press("a")
		b.click("button", "Follow")
		b.see(".alerts tbody tr.unread:first-child", "road/new", "Hazard began")
		b.see(".alerts tbody tr:nth-child(2):not(.unread)", "bridge/", "may be old")
		b.until(`document.title.startsWith("(1)")`)
	})
}

func TestAClosureIsListedThoughNoStoreAnswersAsATabBeginsToFollow(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	crew := l.Reporter("norvale", "crew", "County Roads")
	b, front := behindProxy(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.see(".partner", "No other network")
	answer := make(chan struct{})
	release := sync.OnceFunc(func() { close(answer) })
	defer release()
	defer front.with(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/changes" && r.URL.Query().Has("on") {
			<-answer
		}
		return false
	})()
	b.press("a")
	b.click("button", "Follow")
	b.see(".alerts .notice", "not following yet")
	crew.Say(status("bridge/1", "closed"))
	b.until(`Date.now() - JSON.parse(sessionStorage["entente.alerts"]).start?.at > 3000`)
	release()
	b.see(".alerts tbody tr.unread", "bridge/1", "Hazard began")
	crew.Say(status("bridge/2", "closed"))
	b.see(".alerts tbody tr.unread:first-child", "bridge/2")
	b.until(`document.title.startsWith("(2)")`)
}
