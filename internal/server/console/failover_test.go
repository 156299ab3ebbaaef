package console_test

import (
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestNothingWaitsForAStoreThatThePageHasLeft(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	report(t, l, "norvale", "crew-1", 1, bridges(0, 2, "open")...)
	report(t, l, "norvale", "crew-2", 1, bridges(0, 2, "closed")...)
	urls, token := l.Networks["norvale"].URLs, enrol(t, l, "norvale", "berg", "officer", 1)
	b := browse(t, urls[0]+"/#/totals")
	b.fill("[name=token]", token+"\r")
	b.see("h1", "Totals")
	// Each story begins on a page that the first store has just served, and strikes that store.
	story := func(name, page, fault, mend string, before, after func()) {
		b.step(name, func() {
			l.Settle()
			b.url = urls[0] + "/?" + page + "#/" + page
			b.load()
			b.run(`window.standbys = [%s, %s]`, urls[1:]...)
			b.until(`performance.getEntriesByType("resource").some((r) => r.name.endsWith("/features"))`)
			before()
			l.Do(fault, "norvale-store-1")
			defer l.Do(mend, "norvale-store-1")
			after()
			b.checkTroubles()
		})
	}
	story("the situation report", "totals", "pause", "resume", func() {}, func() {
		b.click("a", "Situation report")
		b.see("iframe", "")
	})
	story("a bulk ruling", "contested", "pause", "resume", func() {
		b.tick("bridge/1000")
		b.click("button", "Rule on these")
		b.see("dialog button:enabled", "Save 1 ruling")
	}, func() {
		b.save("Scour")
		b.until(`!document.querySelector("dialog") || document.querySelector("dialog").textContent.includes("Saving again makes no second ruling")`)
		b.run(`document.querySelector("dialog button.primary")?.click()`)
		b.gone("dialog")
		b.why("bridge/1001", "status")
		b.click("button", "Take") // its date is a header that another store must allow
		b.see(".progress", "Taken by you")
	})
	story("the map", "treaty", "kill", "start", func() {
		b.until(`performance.getEntriesByType("resource").some((r) => r.name.endsWith("/map-worker.js"))`)
	}, func() {
		b.see(".banner", "has moved to")
		b.click("nav a", "Picture")
		b.until(`document.querySelector(".frame")?.dataset.drawn > 0`)
	})
}
