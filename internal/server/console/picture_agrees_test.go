package console_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func placed(o client.Observation, lon, lat float64) client.Observation {
	o.Location = json.RawMessage(fmt.Sprintf(`{"type":"Point","coordinates":[%g,%g]}`, lon, lat))
	return o
}

func said(thing, attribute string, value client.Value) client.Observation {
	return client.Observation{Thing: thing, Attribute: attribute, Value: value}
}

// lacks fails if an element that the selector matches has a text.
func (b *tab) lacks(selector, text string) {
	b.t.Helper()
	if b.run("!!"+element, selector, text) == "true" {
		b.t.Errorf("%s has %q, on this page:\n%.3000s", selector, text, b.run("document.body.innerText"))
	}
}

// withhold has tessaly keep a kind from norvale.
func withhold(t *testing.T, l labtest.Lab, kind string) {
	rules, err := l.Restrict(kind)
	if err = cmp.Or(err, l.Operator("tessaly").Publish(t.Context(), rules["tessaly"]...)); err != nil {
		t.Fatal(err)
	}
}

func TestTheMapShowsEveryDanger(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	l.Reporter("norvale", "crew", "Roads").Say(
		placed(status("bridge/north", "closed"), 10, 61), placed(status("bridge/south", "closed"), 10, 60), status("bridge/nowhere", "closed"),
		placed(status("bridge/fallen", "collapsed"), 10.2, 60.5), placed(status("bridge/ruled", "open"), 9.8, 60.5), placed(status("bridge/narrow", "restricted"), 10.4, 60.5),
		said("bridge/narrow", "colour", client.Text("red")), placed(status("road/far", "open"), -70, -30))
	officer := enrol(t, l, "norvale", "berg", "officer", 0)
	if _, err := l.Operator("norvale").As(officer).Rule(t.Context(), client.Decision{
		Thing: "bridge/ruled", Attribute: "status", Value: new(client.Text("swept away")), Reason: "seen", AllowUnlisted: true, Seen: digestOf(t, l, "bridge/ruled"),
	}); err != nil {
		t.Fatal(err)
	}
	b := signedIn(t, l, "norvale", officer)
	b.do(chromedp.EmulateViewport(1280, 800))
	b.step("no notice covers a closure", func() {
		b.click(".questions button", "bridge closed")
		b.see(".pager", "3 facts")
		b.click(".controls button", "Fit")
		b.see(".map .notice", "1 thing with no place")
		// The pointer goes down the middle of the map, wherever nothing lies over that.
		for _, thing := range []string{"bridge/north", "bridge/south"} {
			b.until(`((c, thing) => { const r = c.getBoundingClientRect(), x = r.x + r.width/2;
				if (document.querySelector(".hover")?.textContent.includes(thing)) return true;
				window.down = ((window.down ?? 0) + 7) %% 70;
				const y = thing.endsWith("north") ? r.top + 10 + down : r.bottom - 10 - down;
				if (document.elementFromPoint(x, y) === c) c.dispatchEvent(new MouseEvent("mousemove", {bubbles: true, clientX: x, clientY: y}));
				})(document.querySelector("canvas"), %s)`, thing)
		}
		b.until(`document.querySelector(".map .notice").getBoundingClientRect().top >= document.querySelector(".frame").getBoundingClientRect().bottom - 1`)
	})
	b.step("a value that the treaty does not list asks for attention", func() {
		b.visit("?kind=bridge")
		b.see("tbody tr:has(.icon.unlisted)", "bridge/fallen", "bridge/ruled")
		b.see("tbody tr:has(.icon.other)", "restricted", "red")
		b.see(".legend", "May be a hazard")
		b.click(".filters button", "Hazard")
		b.see(".pager", "5 facts")
		b.see("tbody tr", "collapsed", "swept away", "closed")
		b.until(`document.querySelector(".frame").dataset.drawn === "4"`)
		b.fits("unlisted values")
		b.why("bridge/fallen", "status")
		b.see(".verdict:has(.icon.unlisted)", "collapsed")
	})
	b.step("a search takes the map to what it finds", func() {
		b.visit("?kind=bridge")
		b.until(`document.querySelector(".frame")?.dataset.drawn > 0`)
		b.click(".filters button", "Clear")
		b.fill("[type=search]", "road far\r")
		b.see(".pager", "1 fact")
		b.hoverOverTheMap()
		b.see(".hover", "road/far")
	})
	b.step("a short value is not broken", func() {
		b.visit("?kind=bridge&value=closed")
		b.see(".pager", "3 facts")
		b.until(`[...document.querySelectorAll(".rows .shown .value")].every((e) => e.getBoundingClientRect().height < 30)`)
	})
}

func digestOf(t *testing.T, l labtest.Lab, thing string) string {
	fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status")
	if err != nil {
		t.Fatal(err)
	}
	return fact.InputsDigest
}

func TestABulkRulingTellsWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	l.Reporter("norvale", "crew", "Roads").Say(bridges(0, 300, "open")...)
	patrol := l.Reporter("tessaly", "patrol", "Grid")
	patrol.Say(bridges(0, 300, "closed")...)
	l.Settle()
	b, front := behindProxy(t, l, "norvale", enrol(t, l, "norvale", "berg", "officer", 0))
	b.step("a refused batch is not listed", func() {
		b.visit("contested")
		b.tick("bridge/1000", "bridge/1001")
		b.click("button", "Rule on these")
		b.save("   ")
		b.see("dialog .notice.bad", "reason")
		b.click("dialog button", "Cancel")
		b.gone("dialog")
		b.click("button", "Select none")
		b.see(".selection", "Tick entries")
		b.gone(".batch")
	})
	b.step("a batch whose answer is lost is listed", func() {
		b.tick("bridge/1000", "bridge/1001")
		b.click("button", "Rule on these")
		b.see("dialog summary", "by ruling")
		defer front.with(func(w http.ResponseWriter, r *http.Request) bool {
			return r.URL.Path == "/v1/rulings/bulk" && answerWith(w, http.StatusBadGateway, "text/html", "Bad gateway")
		})()
		b.save("Scour")
		b.see("dialog", "Some may have been saved")
		b.click("dialog button", "Close")
		b.gone("dialog")
		b.click("button", "Select none")
		b.see(".batch", "2 rulings")
	})
	b.step("what was reported on since it was ticked comes first, and is not opened", func() {
		b.visit("contested")
		b.tick("bridge/1050")
		report(b.t, l, "tessaly", "walker", 2, status("bridge/1050", "closed"))
		l.Settle()
		b.click("button", "Select all 300")
		b.see(".selection", "300 selected")
		patrol.Say(status("bridge/1200", "closed")) // which replaces its earlier report, so that the inputs are no more
		report(b.t, l, "tessaly", "cyclist", 2, status("bridge/1299", "closed"))
		l.Settle()
		b.click("button", "Rule on these")
		b.see("dialog button", "Save 297 rulings") // each on its most cautious value
		b.pick("as", "open")
		b.see("dialog", "297 would lose a hazard")
		b.see("dialog button", "Save 297 rulings")
		b.see(".preview details:first-child[open]", "left out", "since you ticked it", "bridge/1050", "bridge/1200", "bridge/1299")
		b.fits("three are left out")
		b.click("[name=read]", "")
		b.save("Inspected")
		b.see("dialog", "297 of 300 saved", "bridge/1050", "bridge/1200", "bridge/1299")
		b.fits("three were left out")
		b.click("dialog button", "Close")
		b.gone("dialog")
		b.see(".pager", "3 escalated")
		b.see(".selection > .batch", "297 rulings")
	})
}

func TestAnOfficerIsToldOfARulingThatCannotCome(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	withhold(t, l, "shelter")
	l.Reporter("norvale", "warden", "Shelters").Say(status("shelter/1", "open"), status("shelter/2", "open"))
	l.Reporter("norvale", "crew", "Roads").Say(status("shelter/1", "closed"), status("shelter/2", "closed"))
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "berg", "officer", 0))
	b.see(".partner", "But not for shelter")
	const cannot = "cannot reach"
	b.step("before a ruling", func() {
		b.why("shelter/1", "status")
		b.choose("open")
		b.see("dialog .result", "tessaly", cannot)
		b.lacks("dialog", "It takes effect once")
	})
	b.step("after a ruling", func() {
		b.save("Rang them")
		b.see(".verdict .progress", "tessaly", cannot)
		b.visit("contested?view=all")
		b.see(".rows .progress", cannot)
		b.fits("a ruling that cannot come")
	})
	b.step("before many", func() {
		b.tick("shelter/2")
		b.click("button", "Rule on these")
		b.see("dialog summary", cannot)
		b.lacks("dialog", "It takes effect only once")
	})
}

func TestPagesOfThePastAndTotalsAgreeWithThePicture(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	withhold(t, l, "line")
	operator, crew, patrol := l.Operator("norvale"), l.Reporter("norvale", "crew", "Roads"), l.Reporter("tessaly", "patrol", "Grid")
	crew.Say(status("line/1", "de-energized"), status("bridge/flooded", "open"), said("bridge/old", "name", client.Text("Old Mill Bridge")))
	l.Settle()
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	l.Do("cut")
	b.see(".partner", "Link down")
	patrol.Say(status("bridge/old", "open"))
	l.Do("advance", "192h")
	patrol.Say(status("bridge/new, north", "open"), status("bridge/flooded", "open"))
	l.Do("heal")
	l.Settle()
	// What is reported before the merge ends is in both of its columns, and the step needs a report that is in neither.
	labtest.Await(t, "the merge to end", func() bool {
		page, err := operator.Merges(t.Context())
		return err == nil && len(page.Merges) > 0 && page.Merges[0].Ended != nil && page.Merges[0].Linked.Sub(page.Merges[0].Began) > 24*time.Hour
	})
	b.step("a merge's all-clears have the picture's marks", func() {
		b.visit("merges")
		b.see(".merges tr:has(.icon.overdue)", "bridge/old", "overdue", "Old Mill Bridge")
		b.see(".merges tr:has(.icon.clear)", "bridge/new, north")
		crew.Say(status("bridge/new, north", "closed"))
		b.run(`document.dispatchEvent(new Event("visibilitychange"))`)
		b.see(".merges tr:not(:has(.icon.clear)):has(.now)", "bridge/new, north", "closed")
		b.fits("a merge beside the present")
	})
	b.step("an unknown merge is not taken for the latest", func() {
		b.visit("merges?id=no-such-merge")
		b.see(".merges", "no such merge")
		b.gone(".merges table")
	})
	b.step("a withheld kind is partial under Was", func() {
		b.visit("alerts")
		b.click("button", "Follow in this tab")
		b.see(".alerts", "No hazard has begun")
		crew.Say(status("line/1", "down"))
		b.see(".alerts tbody td:nth-child(2)", "de-energized", "partial")
		b.fits("a partial alert")
	})
	b.step("an alert's all-clear becomes overdue", func() {
		crew.Say(status("road/ford", "closed"))
		b.see(".alerts tbody tr", "road/ford")
		crew.Say(status("road/ford", "open"))
		b.see(".alerts tbody tr", "Hazard ended")
		l.Do("advance", "13h")
		b.run(`document.dispatchEvent(new Event("visibilitychange"))`)
		b.see(".alerts tbody tr:has(.icon.overdue)", "road/ford")
	})
	b.step("a withheld kind is partial where nothing was known", func() {
		now, err := operator.Time(t.Context())
		if err != nil {
			b.t.Fatal(err)
		}
		b.visit("known?thing=line/unheard-of&attribute=status&at=" + now.Earliest.Add(-time.Hour).UTC().Format(time.RFC3339))
		b.see(".known .notice", "It is partial", "tessaly")
	})

	if _, err := operator.LoadAreas(t.Context(), []byte(counties), client.Param("name_property", "NAME")); err != nil {
		t.Fatal(err)
	}
	for i := range 6 {
		thing := fmt.Sprint("shelter/", i)
		crew.Say(placed(status(thing, "closed"), 10, 60), said(thing, "water_depth_cm", client.Number(90, 0)), status(thing+"-nowhere", "closed"))
	}
	crew.Say(placed(status("shelter/hall", "open"), 11, 60), said("shelter/hall", "free_beds", client.Text("1,200")), placed(status("shelter/barn", "collapsed"), 10, 60))
	l.Reporter("norvale", "warden", "Shelters").Say(said("shelter/hall", "free_beds", client.Number(900, 0)))
	b.step("a total of hazards opens a list of as many", func() {
		b.run(`document.dispatchEvent(new Event("visibilitychange"))`)
		for _, c := range [][3]string{{"by=area", "Vestmark", "6"}, {"by=kind", "shelter", "12"}} {
			b.visit("totals?kind=shelter&" + c[0])
			b.until(`((a) => a?.textContent === %s && (a.click(), true))([...document.querySelectorAll(".totals tbody tr")].find((r) => r.textContent.includes(%s))?.querySelector("a.shown"))`, c[2], c[1])
			b.until(`document.querySelector(".picture .pager span")?.textContent === %s`, c[2]+" things")
		}
	})
	b.step("a number that cannot be read is not 0", func() {
		b.visit("totals?kind=shelter&sum=free_beds&where=status:open&by=area")
		b.see(".totals tr", "Østmark")
		b.until(`[...document.querySelectorAll(".totals tr")].find((r) => r.textContent.includes("Østmark")).querySelector(".is-contested").textContent === "? at 1 site"`)
		b.fits("an unread number")
		b.visit("sitrep")
		b.until(`((text) => text?.includes("Østmark") && !/\b0\s+at 1/.test(text))(document.querySelector("iframe")?.contentDocument?.body?.innerText)`)
	})
}
