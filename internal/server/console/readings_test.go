package console_test

import (
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestValuesAndTimesAreReadAsTheyAreMeant(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	l.Reporter("norvale", "crew", "Roads").Say(status("tunnel/1", "open"), said("road/ford", "water_depth_cm", client.Number(80, 0)))
	l.Reporter("norvale", "patrol", "Police").Say(status("tunnel/1", "closed"))
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "berg", "officer", 0))
	b.step("a bulk ruling offers the default scale", func() {
		b.visit("contested?view=all")
		b.tick("tunnel/1")
		b.click("button", "Rule on these")
		b.see("[name=as] option", "blocked", "safe")
		b.click("dialog button", "Cancel")
		b.gone("dialog")
	})
	b.step("a typed number is read as on the phone", func() {
		b.why("road/ford", "water_depth_cm")
		b.choose("Something else")
		b.set(`[aria-label="The value"]`, "1.200")
		b.see("dialog .result", "two ways")
		b.see("dialog button.primary:disabled", "")
		b.shoot("a number with two readings")
		b.set(`[aria-label="The value"]`, "45,5")
		b.see("dialog .result .shown:last-child", "45.5")
		b.click("dialog button", "Cancel")
		b.gone("dialog")
	})
	b.step("the report is in the console's zone, and another year is named", func() {
		if _, err := chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "Asia/Tokyo"}); err != nil {
			b.t.Fatal(err)
		}
		b.checkTroubles()
		b.url += "/?again#/sitrep"
		b.load()
		b.until(`((text) => text?.includes(" JST") && !text.includes("UTC"))(document.querySelector("iframe")?.contentDocument?.body?.innerText)`)
		b.run(`Date = class extends Date { constructor(...given) { super(...(given.length ? given : ["2099-06-01"])) } }`)
		b.why("tunnel/1", "status")
		b.until(`/\d \w{3,4} 20\d\d, \d\d:/.test(document.querySelector("main").innerText)`)
	})
}

func TestALinkThatIsCopiedAfterAFailoverWorks(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	report(t, l, "norvale", "crew", 1, status("bridge/1", "closed"))
	urls := l.Networks["norvale"].URLs
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.run(`window.standbys = [%s, %s], navigator.clipboard.writeText = async (text) => window.copied = text`, urls[1:]...)
	b.why("bridge/1", "status")
	b.until(`performance.getEntriesByType("resource").some((r) => r.name.endsWith("/features"))`)
	l.Do("kill", "norvale-store-1")
	b.see(".banner", "has moved to")
	b.click("button", "Copy link")
	b.until(`standbys.some((url) => window.copied?.startsWith(url + "/#/why?thing=bridge"))`)
}

func TestALongNoteHidesNothingAndADraftOutlastsAReload(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "survey", 0, named("bridge/1", "St Mary's Bridge", 60))
	p := switchOn(t, labtest.Dir(t), l.Networks["norvale"].URLs[0]+"/field/#code="+codeFor(t, l, "crew-1", "crew"))
	p.do(chromedp.EmulateViewport(375, 600, chromedp.EmulateMobile))
	p.enrol()
	p.step("a long note", func() {
		p.goTo("thing=bridge/1")
		p.set("[name=note]", strings.Repeat("The deck is sound. ", 263))
		p.click(".values button", "closed")
		p.click(".primary", "Report: closed")
		p.see(".reports li", "Saved")
		p.until(`document.querySelector("[name=find]").getBoundingClientRect().bottom + scrollY < innerHeight`)
	})
	p.step("a draft", func() {
		p.goTo("thing=bridge/1")
		p.until(`document.querySelector("[name=note]")?.value === ""`)
		p.set("[name=note]", "A pier has moved.")
		p.click("[name=home_only]", "")
		// A read of the phone's database waits for the writes before it.
		p.await(`const db = await new Promise((opened) => indexedDB.open(origin + "/field/kept").onsuccess = (e) => opened(e.target.result));
			await new Promise((read) => db.transaction("settings").objectStore("settings").count().onsuccess = read)`)
		p.checkTroubles()
		p.url = strings.Split(p.url, "#")[0] + "?again#thing=bridge/1"
		p.load()
		p.until(`document.querySelector("[name=note]")?.value === "A pier has moved." && document.querySelector("[name=home_only]").checked`)
	})
}
