package console_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestPagesShowWhatTheyAreAskedFor(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operator, crew := l.Operator("norvale"), l.Reporter("norvale", "crew", "Roads")
	crew.Say(bridges(0, 205, "open")...)
	l.Reporter("tessaly", "patrol", "Grid").Say(status("road/ford", "open"))
	l.Settle()
	b, front := behindProxy(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	checkpointed := func() (at string) {
		labtest.Await(b.t, "a checkpoint", func() bool {
			now, err := operator.Time(t.Context())
			if err == nil {
				at = now.Earliest.UTC().Format(time.RFC3339Nano)
				_, err = operator.Fact(t.Context(), "road/ford", "status", client.KnownAt(now.Earliest))
			}
			return err == nil
		})
		return at
	}

	healthy := checkpointed()
	l.Do("cut")
	l.Do("advance", "3h")
	l.Reporter("tessaly", "second", "Grid").Say(status("road/new", "open"))
	late := checkpointed()
	b.step("a healthy time is not stale because of today's cut", func() {
		b.visit("known?thing=road/ford&attribute=status&at=" + healthy)
		b.see(".partner", "Link down")
		b.see(".known", "This is the past", "patrol")
		b.gone(".known .tag.stale")
	})
	l.Do("heal")
	l.Settle()
	b.step("a time in a cut says what may be missing", func() {
		b.visit("known?thing=road/ford&attribute=status&at=" + late)
		b.see(".verdict", "Stale", "Reports from tessaly since", "may be missing")
		b.fits("late in a cut")
	})
	b.step("a merge's list is asked for until it is confirmed", func() {
		stop := front.with(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/v1/merges/changes" {
				return false
			}
			answer := httptest.NewRecorder()
			r.Header.Del("Accept-Encoding")
			front.store.ServeHTTP(answer, r)
			return answerWith(w, answer.Code, answer.Header().Get("Content-Type"), string(bytes.Replace(answer.Body.Bytes(), []byte("{"), []byte(`{"stale":true,`), 1)))
		})
		defer stop()
		b.visit("merges")
		b.see(".merges", "had brought", "road/new", "No majority of stores confirmed this")
		stop()
		b.gone(".merges .hatched")
	})
	b.step("one merge's tab does not hide the next one's changes", func() {
		b.visit("merges")
		b.click(".tabs a", "First report")
		b.see(".tabs [aria-current]", "First report")
		l.Do("cut")
		b.see(".partner", "Link down")
		l.Do("advance", "3h")
		l.Reporter("tessaly", "third", "Grid").Say(status("road/ford", "closed"))
		l.Do("heal")
		b.see(".merges tbody", "road/ford")
		b.see(".tabs [aria-current]", "All")
	})
	b.step("a mark opens the thing that it shows", func() {
		for kind, values := range map[string][2]string{"ferry": {"closed", "open"}, "tunnel": {"open", "closed"}} {
			first, second := bridges(0, 1, values[0])[0], bridges(0, 1, values[1])[0]
			first.Thing, second.Thing = kind+"/1", kind+"/2"
			crew.Say(first, second)
			b.visit("health")
			b.run(`sessionStorage.removeItem("entente.camera"), location.hash = "#/?kind=" + %s`, kind)
			b.hoverOverTheMiddle("2")
			b.see(".hover", kind, "closed")
		}
	})
	b.step("another area takes the map's box with it", func() {
		if _, err := operator.LoadAreas(t.Context(), []byte(counties), client.Param("name_property", "NAME")); err != nil {
			b.t.Fatal(err)
		}
		b.visit("?kind=bridge&area=11.5,59.9,11.6,60.1")
		b.run(`document.dispatchEvent(new Event("visibilitychange"))`)
		b.see("[name=filter-in]", "Vestmark")
		b.until(`document.querySelector(".frame")?.dataset.drawn > 0`)
		b.set("[name=filter-in]", "Vestmark")
		b.until(`/area=\d\./.test(location.hash)`)
		b.see(".pager", "20 facts")
	})
	b.step("a shared page does not call the first one previous", func() {
		b.visit("?kind=bridge")
		for _, row := range []string{"bridge/1100", "bridge/1200"} {
			b.click("button:enabled", "Next")
			b.see(".rows", row)
		}
		b.see(".pager", "Previous")
		b.checkTroubles()
		b.url = front.url + "/?shared" + b.run("location.hash")
		b.load()
		b.see(".pager", "First page")
	})
	b.step("a crew's token does not sign in", func() {
		b.click("button", "Sign out")
		b.fill("[name=token]", enrol(t, l, "norvale", "crew-7", "crew", 1)+"\r")
		b.see(".signin", "That is a crew's token")
	})
}
