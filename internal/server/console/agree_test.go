package console_test

import (
	"net/http"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestTheTotalsTheReportAndTheMapAgree(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	beds := func(thing string, n int64) client.Observation {
		return client.Observation{Thing: thing, Attribute: "free_beds", Value: client.Number(n, 0)}
	}
	l.Reporter("norvale", "crew", "Roads").Say(append(bridges(0, 2, "closed"), status("road/ford", "closed"),
		status("shelter/1", "open"), beds("shelter/1", 96), status("hospital/1", "open"), beds("hospital/1", 200))...)
	officer := enrol(t, l, "norvale", "maria", "officer", 0)
	if _, err := l.Operator("norvale").As(officer).Same(t.Context(), client.Statement{Say: "same", Pairs: [][]string{{"bridge/1000", "bridge/other"}}}); err != nil {
		t.Fatal(err)
	}
	b, front := behindProxy(t, l, "norvale", officer)
	b.why("bridge/1000", "status")
	b.see("article", "Also known as bridge/other")
	b.step("the totals", func() {
		b.visit("totals")
		b.until(`document.querySelector(".all td:last-child")?.textContent.trim() === "3"`)
		b.click(".tabs a", "Free beds")
		b.see(".all .is-settled", "96 at 1 site")
	})
	b.step("the report has their figures", func() {
		b.click("a", "Situation report")
		for _, text := range []string{"Free beds in open shelters: 96", "Hazards: 3"} {
			b.until(`document.querySelector("iframe")?.contentWindow.document.body?.textContent.includes(%s)`, text)
		}
		b.fits("the report")
	})
	b.step("a thing with no reports leads to its closed twin", func() {
		b.visit("why?thing=bridge/01001")
		b.see(".verdict", "no report on this", `also read "bridge/1001"`)
	})
	b.step("the past denies no report of which the store is unsure", func() {
		defer front.with(func(w http.ResponseWriter, r *http.Request) bool {
			return r.URL.Query().Has("known_at") && answerWith(w, http.StatusNotFound, "application/problem+json", `{"detail":"nothing has been reported","known":{"unsure":true}}`)
		})()
		b.visit("known?thing=road/ford&attribute=status&at=2027-01-01T00:00:00Z")
		b.see(".known .notice", "cannot tell whether a report")
	})
	b.step("the map tells of a hazard that it cannot draw", func() {
		b.visit("?kind=road,bridge")
		b.see(".map .notice", "1 thing with no place")
		b.fits("a map that lacks a hazard")
	})
}

func TestMergesAndThePastOutliveDeadStores(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operator := l.Operator("norvale")
	l.Reporter("norvale", "crew", "Roads").Say(status("bridge/1", "open"))
	l.Settle()

	var then time.Time
	labtest.Await(t, "a sure answer about the past", func() bool {
		now, err := operator.Time(t.Context())
		if err != nil {
			return false
		}
		then = now.Earliest.Add(-3 * time.Second)
		f, err := operator.Fact(t.Context(), "bridge/1", "status", client.KnownAt(then))
		return err == nil && f.Clear
	})
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.step("no merge goes on in a cut that follows the death of the partner's stores", func() {
		l.Do("kill", "tessaly-store-1")
		l.Do("advance", "80s")
		l.Do("cut")
		l.Do("advance", "3h")
		b.visit("merges")
		b.see(".partner", "Link down")
		b.see(".merges", "No merge has brought any report yet")
	})
	b.step("its reports come again at the heal", func() {
		l.Do("start", "tessaly-store-1")
		l.Reporter("tessaly", "patrol", "Grid").Say(status("road/ford", "closed"))
		healed, err := operator.Time(t.Context())
		if err != nil {
			b.t.Fatal(err)
		}
		l.Do("heal")
		b.see(".story", "came again", "had brought 1 report")
		if page, err := operator.Merges(t.Context()); err != nil || page.Merges[0].Linked.Before(healed.Earliest) {
			b.t.Errorf("after a heal at %s, the merges are %+v, %v", healed.Earliest, page, err)
		}
		b.fits("a merge after the partner's stores died")
	})
	l.Do("kill", "norvale-store-1")
	l.Do("start", "norvale-store-1")
	l.Settle()
	b = signedIn(t, l, "norvale", enrol(t, l, "norvale", "desk", "reader", 0))
	b.step("a restart leaves the past sure", func() {
		b.visit("known?thing=bridge/1&attribute=status&at=" + then.UTC().Format(time.RFC3339Nano))
		b.see(".verdict.clear", `Settled as "open"`)
		b.fits("the past after a restart")
	})
}
