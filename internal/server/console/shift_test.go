package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

const counties = `{"type":"FeatureCollection","features":[
	{"type":"Feature","properties":{"NAME":"Vestmark"},"geometry":{"type":"Polygon","coordinates":[[[9,59],[10.195,59],[10.195,61],[9,61],[9,59]]]}},
	{"type":"Feature","properties":{"NAME":"Østmark <b>"},"geometry":{"type":"Polygon","coordinates":[[[10.195,59],[12,59],[12,61],[10.195,61],[10.195,59]]]}}]}`

// morning has 40 contested bridges, a contested line, and four shelters of which one is contested and one has no place.
func morning(t *testing.T) labtest.Lab {
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	named := func(thing, name string) client.Observation {
		return client.Observation{Thing: thing, Attribute: "name", Value: client.Text(name)}
	}
	home := append(bridges(0, 40, "open"), status("line/1", "de-energized"), named("bridge/1003", "Tromsøbrua over Tromsøysundet, northbound"), named("bridge/1004", markup))
	for i, beds := range []int64{120, 35, 60, 8} {
		o := status(fmt.Sprint("shelter/", i), "open")
		if i < 3 {
			o.Location = json.RawMessage(fmt.Sprintf(`{"type":"Point","coordinates":[10.%d,60.1]}`, 1+i))
		}
		home = append(home, o, named(o.Thing, fmt.Sprint("Primary School ", i)), client.Observation{Thing: o.Thing, Attribute: "free_beds", Value: client.Number(beds, 0)})
	}
	l.Reporter("norvale", "crew", "County Roads and Public Works Department").Say(home...)
	l.Reporter("tessaly", "patrol", "Northern District Grid Maintenance").Say(append(bridges(0, 40, "closed"), status("line/1", "down"), status("shelter/2", "closed"))...)
	l.Settle()
	return l
}

// fits checks the page at a desktop's width and a phone's, and with -shots saves both.
func (b *tab) fits(name string) {
	b.t.Helper()
	for _, width := range []int64{390, 1280} {
		b.do(chromedp.EmulateViewport(width, 800))
		b.until(`innerWidth == %s && [...document.querySelectorAll("html, main, .scroll, dialog")].every((e) => e.scrollWidth <= e.clientWidth)`, fmt.Sprint(width))
		b.until(`[...document.querySelectorAll(".who .small")].every((e) => e.getBoundingClientRect().right <= e.closest("td").getBoundingClientRect().right + 1)`)
		b.until(`[...document.querySelectorAll(".rows .shown .value")].every((e) => e.scrollWidth <= e.clientWidth + 1)`)
		b.shoot(fmt.Sprint(name, " at ", width))
	}
}

func (b *tab) focusIsOn(row string) {
	b.t.Helper()
	b.until(`document.activeElement.textContent === %s`, row)
}

func TestAShiftWorksThroughTheQueue(t *testing.T) {
	t.Parallel()
	l := morning(t)
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "berg", "officer", 1))
	colleague := l.Operator("norvale").As(enrol(t, l, "norvale", "dahl", "officer", 1))
	rule := func(officer *client.Client, things ...string) {
		for _, thing := range things {
			if _, err := officer.Rule(t.Context(), client.Decision{Thing: thing, Attribute: "status", Value: new(client.Text("closed")), Reason: "seen"}); err != nil {
				b.t.Fatal(err)
			}
		}
	}
	b.step("the place is kept, whatever is settled meanwhile", func() {
		b.press("c")
		b.see(".queue", "41 escalated facts", "Not shown: 1 for others to rule on")
		b.fits("the queue")
		b.fill("[name=kind]", "bridge\r")
		b.see(".pager", "40 escalated")
		b.click(".rows a", "bridge/1030")
		rule(colleague, "bridge/1010", "bridge/1011", "bridge/1012", "bridge/1013", "bridge/1014")
		b.rule("closed", "Scour")
		b.press("c")
		b.focusIsOn("bridge/1031")
		rule(colleague, "bridge/1031")
		b.focusIsOn("bridge/1032")
		b.checkTroubles()
		b.url = b.run("location.href")
		b.do(chromedp.Navigate("about:blank"))
		b.load()
		b.focusIsOn("bridge/1032")
		b.see(".pager", "33 escalated")
	})
	b.step("a ruling says whom it awaits, and the place does not follow it", func() {
		b.click("button", "Clear")
		b.click("header button", "All")
		b.click(".rows a", "Primary School 2")
		b.rule("open", "Rang them")
		b.see(".verdict .progress", "your network has ruled open, and awaits tessaly")
		b.fits("why")
		b.press("c")
		b.see(".rows .progress", "awaits tessaly")
		b.until(`document.activeElement.matches("[data-row]")`)
		b.click("header button", "Yours")
		b.see(".hidden", "1 awaiting another network")
		partner := openTab(b.ctx, b.t, l.Networks["tessaly"].URLs[0]+"/#token="+l.Networks["tessaly"].OperatorToken)
		partner.click("nav a", "Contested")
		partner.see(".rows .progress", "norvale has ruled open, and awaits your network")
	})
	b.step("entries are taken and put off", func() {
		if _, err := colleague.Assign(t.Context(), client.Assign{Action: client.ActionTake, Entries: []client.AssignEntry{{Thing: "bridge/1000", Attribute: "status"}}}); err != nil {
			b.t.Fatal(err)
		}
		b.see(".hidden", "1 taken by colleagues")
		b.press("jxjx")
		b.see(".selection", "2 selected")
		b.click("button", "Put off…")
		b.fill("[name=note]", "crew on its way\r")
		b.see(".hidden", "2 put off")
		b.why("bridge/1000", "status")
		b.click(".decide button", "Take")
		b.see(".decide", "already taken by dahl")
		b.click("button", "Do it anyway")
		b.see(".progress", "Taken by you")
	})
	b.step("many are ruled on after a preview, and that is undone", func() {
		b.press("c")
		b.see(".pager", "31 escalated")
		b.click("thead .pick input", "")
		b.click("button", "Rule on these")
		b.see("dialog summary", "31", "by ruling")
		b.fits("a cautious preview")
		b.pick("as", "open")
		b.see("dialog", "31 would lose a hazard")
		b.see("dialog details[open] li", "Northern District")
		b.fits("a preview of all-clears")
		b.pick("as", "")
		b.see("dialog summary:has(.shown.hazard)", "by ruling")
		report(b.t, l, "norvale", "latecomer", 1, status("bridge/1020", "restricted"))
		b.save("Until inspected")
		b.see("dialog", "30 of 31 saved", "bridge/1020", "inputs have changed")
		b.click("dialog button", "Close")
		b.gone("dialog")
		b.until(`/^1 escalated/.test(document.querySelector(".pager").textContent)`)
		b.click("button", "Undo")
		b.see("dialog button", "Take back 30 rulings")
		b.fits("an undoing")
		b.save("Wrong county")
		b.see(".pager", "31 escalated")
		b.gone(".batch, dialog, main img")
	})
}

// pick chooses an option of a list.
func (b *tab) pick(name, value string) {
	b.t.Helper()
	b.until(`((e, value) => [...e?.options ?? []].some((o) => o.value === value) && (e.value = value, e.dispatchEvent(new Event("change", {bubbles: true}))))(document.getElementsByName(%s)[0], %s)`, name, value)
}

func TestNamesAreasTotalsAndTheReport(t *testing.T) {
	t.Parallel()
	l := morning(t)
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	b.step("things are found by name", func() {
		b.see(".rows", "Tromsøbrua")
		b.fits("the picture")
		for words, want := range map[string]string{" tromso ": "2 facts", "bridge 1009": "1 fact", "school primary": "12 facts"} {
			b.fill("[type=search]", words+"\r")
			b.until(`document.querySelector(".pager span").textContent === %s`, want)
		}
		b.press("t")
		b.see("h1", "Treaty")
		b.fits("the treaty")
	})
	b.step("areas are loaded, and beds are summed by them", func() {
		b.press("s")
		b.see(".areas", "This network has none")
		b.run(`((files) => { files.items.add(new File(["\ufeff" + %s], "counties.geojson")); document.querySelector("[name=file]").files = files.files })(new DataTransfer())`, counties)
		b.click(".areas button", "Load")
		b.see(".areas", "Loaded 2 areas")
		b.click(".tabs a", "Free beds")
		b.see(".totals tr", "Vestmark 120 at 1 site", "Østmark <b> 35 at 1 site60 at 1 site", "Place unknown 8 at 1 site", "All163 at 3 sites60 at 1 site")
		b.fits("totals")
		b.click(".totals td a", "60 at 1")
		b.see(".queue .rows", "Primary School 2")
		b.click("button", "Clear")
		b.see("[name=filter-in] option", "Vestmark (20)")
		b.pick("filter-in", "Vestmark")
		b.see(".pager", "21 escalated") // and the line, which has no place
	})
	b.step("the report is styled, and prints whole", func() {
		b.press("s")
		b.click("a", "Situation report")
		const framed = `document.querySelector("iframe")?.contentWindow`
		for _, text := range []string{"Free beds in open shelters: at least 163 (60 contested", "Hazards: 42", "The link to tessaly is up", markup} {
			b.until(framed+`.document.body?.textContent.includes(%s)`, text)
		}
		b.until(`((w) => w.getComputedStyle(w.document.querySelector("table")).borderCollapse === "collapse" && !w.document.images.length)(` + framed + `)`)
		b.fits("the report")
		b.run(framed + `.addEventListener("beforeprint", () => window.printed = true)`)
		b.click("button", "Print")
		b.until("window.printed")
	})
	b.step("what is overdue is counted apart, and is not clear", func() {
		l.Do("cut")
		l.Do("advance", "200h")
		b.press("s")
		b.click(".tabs a", "Free beds")
		b.see(".all .is-settled", "–")
		b.click(".all .is-overdue a", "163")
		b.see(".rows tr:has(.icon.overdue)", "Primary School 0")
		b.gone(".rows .icon.clear")
		b.press("p")
		b.see(".rows .tag.stale", "")
		b.until(`Number(document.querySelector(".frame")?.dataset.drawn) > 0`)
		b.fits("the picture in a cut")
	})
}

func TestAConsoleOutlivesItsStore(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	report(t, l, "norvale", "crew-1", 1, status("bridge/1", "open"), status("bridge/2", "open"))
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "berg", "officer", 1))
	b.run(`window.standbys = [%s, %s]`, l.Networks["norvale"].URLs[1:]...)
	b.step("a ruling that is being typed is saved at another", func() {
		l.Do("advance", "3h")
		b.see(".rows .number", "h")
		b.why("bridge/1", "status")
		b.choose("closed")
		b.fill("[name=reason]", "Scour at the east pier")
		l.Do("kill", "norvale-store-1")
		b.see(".banner", "has moved to norvale-store-2")
		b.click("dialog button.primary:enabled", "Save")
		b.see(".inputs", "Scour at the east pier")
	})
	b.step("what is known of an age outlives a majority of the clocks", func() {
		l.Do("kill", "norvale-store-2")
		l.Do("start", "norvale-store-1")
		l.Do("start", "norvale-store-2")
		b.press("p")
		b.gone(".banner [role=alert]")
		b.until(`/(3 h|2 h 59 min).* \+ unknown/.test([...document.querySelectorAll(".rows tr")].find((r) => r.textContent.includes("bridge/2"))?.textContent)`)
	})
	for origin, want := range map[string]bool{l.Networks["norvale"].URLs[1]: true, "https://elsewhere.example": false} {
		if got := allowedOrigin(t, l.Networks["norvale"].URLs[2], origin); (got == origin) != want || !want && got != "" {
			t.Errorf("a page from %s is allowed as %q", origin, got)
		}
	}
}

func allowedOrigin(t *testing.T, url, origin string) string {
	req, err := http.NewRequestWithContext(t.Context(), http.MethodOptions, url+"/v1/rulings", nil)
	if err != nil {
		t.Fatal(err)
	}
	req.Header.Set("Origin", origin)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.Header.Get("Access-Control-Allow-Origin")
}
