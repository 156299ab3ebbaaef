package console_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// bridges returns a report on each of some bridges, which lie in a row from west to east.
func bridges(from, to int, value string) (all []client.Observation) {
	for i := from; i < to; i++ {
		o := status(fmt.Sprint("bridge/", 1000+i), value)
		o.Location = json.RawMessage(fmt.Sprintf(`{"type":"Point","coordinates":[%.2f,60]}`, 10+float64(i)/100))
		all = append(all, o)
	}
	return all
}

func TestListsSayWhatIsTrue(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "crew-1", 1, bridges(0, 105, "open")...)
	crew := l.Reporter("norvale", "crew-2", "Roads")
	crew.Say(bridges(0, 105, "closed")...)
	settle := func(from, to int) { crew.Say(bridges(from, to, "open")...) }
	token := l.Networks["norvale"].OperatorToken
	b := signedIn(t, l, "norvale", token)

	b.step("a page that has emptied gives way to the first", func() {
		b.press("c")
		b.see(".pager", "105 escalated facts")
		b.click(".pager button", "Next")
		b.see(".rows", "bridge/1104")
		settle(100, 105)
		b.see(".rows", "bridge/1000")
		b.gone(".empty")
	})
	b.step("the place in a list is kept", func() {
		b.click(".rows a", "bridge/1060")
		b.see("h1", "bridge/1060")
		b.run("history.back()")
		b.until(`document.activeElement.textContent === "bridge/1060" && document.querySelector(".scroll").scrollTop > 0`)
	})
	b.step("rows stay under the pointer", func() {
		const point = `document.querySelector(".rows tbody").dispatchEvent(new MouseEvent("mousemove", {bubbles: true}))`
		b.run(point)
		settle(0, 1)
		b.until(point + `, document.querySelector(".pager").textContent.includes("99 escalated")`)
		b.see(".rows tbody tr:nth-child(1)", "No longer on this page")
		b.see(".rows tbody tr:nth-child(61)", "bridge/1060")
		b.run(`document.querySelector(".rows tbody").dispatchEvent(new MouseEvent("mouseleave"))`)
		b.see(".rows tbody tr:nth-child(1)", "bridge/1001")
	})
	b.step("an address gives the same area in any window", func() {
		b.press("p")
		b.until(`Number(document.querySelector(".frame")?.dataset.drawn) > 0`)
		b.see(".pager", "105 facts")
		b.run(`document.querySelector(".check input").click()`)
		b.until(`location.hash.includes("area=")`)
		b.run(`document.querySelector(".controls button").click()`)
		b.until(`/^\d\d facts/.test(document.querySelector(".pager").textContent)`)
		b.until(`performance.getEntriesByType("resource").some((r) => r.name.includes("/v1/facts") && r.name.includes(new URLSearchParams({bbox: new URLSearchParams(location.hash.split("?")[1]).get("area")})))`)
		address := b.run("location.href")
		other := browse(b.t, address)
		other.do(chromedp.EmulateViewport(900, 1200))
		other.fill("[name=token]", token+"\r")
		other.until(`Number(document.querySelector(".frame")?.dataset.drawn) > 0`)
		other.see(".pager span", b.run(`document.querySelector(".pager span").textContent`))
		if now := other.run("location.href"); now != address {
			b.t.Errorf("the address %s became %s", address, now)
		}
	})
	b.step("the map follows an address that is pasted", func() {
		const pasted = "#/?area=10.9999,59.9999,11.0001,60.0001"
		b.run(`location.hash = %s`, pasted)
		b.see(".pager", "1 fact")
		b.hoverOverTheMap()
		b.see(".hover", "bridge/1100", "crew-2, for Roads, in norvale")
		b.until(`location.hash === %s`, pasted)
	})
}

func TestANumberIsShownBesideTheAuthorityThatReportedIt(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	depth := func(thing string, cm int64) client.Observation {
		return client.Observation{Thing: thing, Attribute: "water_depth_cm", Value: client.Number(cm, 0)}
	}
	l.Reporter("norvale", "gauge-1", "Rivers").Say(depth("road/1", 40), depth("road/2", 44))
	l.Reporter("norvale", "gauge-2", "Police").Say(depth("road/1", 44), depth("road/2", 40))
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	for row, authority := range []string{"Police", "Rivers"} {
		cells := fmt.Sprintf(".rows tbody tr:nth-child(%d) ", row+1)
		b.see(cells+".value", "44")
		b.see(cells+".who", authority)
	}
}

func TestUsersTextCannotPassForOtherText(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	const hebrew = "bridge/גשר"
	turned := status(hebrew, "\u202enepo")
	turned.Location = json.RawMessage(`{"type":"Point","coordinates":[10,60]}`)
	report(t, l, "norvale", "crew-1", 1, turned)
	b := browse(t, l.Networks["norvale"].URLs[0])
	b.run(`window.drawn = [], CanvasRenderingContext2D.prototype.fillText = new Proxy(CanvasRenderingContext2D.prototype.fillText,
		{apply: (draw, pen, args) => (drawn.push(args[0]), draw.apply(pen, args))})`)
	b.fill("[name=token]", l.Networks["norvale"].OperatorToken+"\r")
	b.see(".rows .value", "‹U+202E›nepo")
	// The browser orders a name that it is given whole. The map by itself draws letter by letter, from the left.
	b.until(`drawn.some((text) => text.includes(%s))`, hebrew)
}

func TestTheBannerSaysWhatIsTrue(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	b, p := behindProxy(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	b.see(".partner", "Link up")
	editStatus := func(edit func(*client.Status)) (stop func()) {
		return p.with(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/v1/status" {
				return false
			}
			status, err := l.Operator("norvale").Status(r.Context())
			if err != nil {
				return false
			}
			edit(status)
			return json.NewEncoder(w).Encode(status) == nil
		})
	}
	b.step("the point is a read's, though the link's is later", func() {
		defer editStatus(func(s *client.Status) {
			point := s.Imports["tessaly"]
			point.AsOf = new(time.Date(2020, time.March, 15, 12, 0, 0, 0, time.UTC))
			s.Imports["tessaly"] = point
		})()
		b.until(`/Complete up to 1[456] Mar/.test(document.querySelector("[data-partner]")?.textContent)`)
	})
	b.step("a store that is reading names has not lost its majority", func() {
		defer editStatus(func(s *client.Status) { s.Stale, s.TwinsUnread = true, true })()
		b.see(".badge", "counting")
		b.gone(".banner [role=alert]")
	})
	b.step("nothing merges while the partner's stores are still", func() {
		l.Do("cut")
		b.see(".partner", "Link down")
		l.Do("pause", "tessaly-store-1")
		l.Do("heal")
		b.see(".partner", "Link up, waiting for tessaly", "may be missing")
		l.Do("resume", "tessaly-store-1")
		b.see(".partner", "Merged")
	})
	b.step("a proxy's error is not the store's word", func() {
		l.Do("kill", "norvale-store-1")
		b.see(".banner", "No contact with this store", "Nothing here has been updated since")
		b.gone("[data-partner]")
	})
}

func TestTheTreatyPageFollowsTheTreatyAndLosesNoEdit(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "crew-1", 1, status("bridge/1", "open"))
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	const has = `document.querySelector("textarea").value.includes(%s)`
	b.click("nav a", "Treaty")
	b.click("button", "Open the text")
	b.click("button", "Preview")
	b.see(".differences", "0 of 1 facts")

	documents, err := l.Amend(func(text []byte) []byte { return bytes.Replace(text, []byte("margin = 1.75"), []byte("margin = 3"), 1) })
	if err == nil {
		err = l.Operator("norvale").Publish(t.Context(), documents["norvale"]...)
	}
	if err != nil {
		t.Fatal(err)
	}
	b.see("h1", "version 2")
	b.until(has, "margin = 3")
	b.gone(".differences")

	b.run(`((e) => { e.value += "# mine"; e.dispatchEvent(new Event("input")) })(document.querySelector("textarea"))`)
	b.see(".caption", "Your edits of version 2")
	b.click("button", "Open the text")
	b.click("dialog button", "Keep them")
	b.gone("dialog")
	b.until(has, "# mine")
	b.click("button", "Open the text")
	b.click("dialog button", "Discard them")
	b.until("!"+has, "# mine")
}
