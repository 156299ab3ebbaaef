package console_test

import (
	"testing"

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
	b := signedIn(t, l, "norvale", officer)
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
	b.step("the map tells of a hazard that it cannot draw", func() {
		b.visit("?kind=road,bridge")
		b.see(".map .notice", "1 thing with no place")
		b.fits("a map that lacks a hazard")
	})
}
