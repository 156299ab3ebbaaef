package console_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"example.org/entente/internal/testkit/lab/labtest"
)

// await runs the body of an async function, with Outbox in scope, and returns its result or "failed: " and its error.
func (b *tab) await(body string, args ...string) string {
	b.t.Helper()
	b.run(`window.outcome = undefined, import("/field/outbox.js").then(async ({ Outbox }) => {`+body+`}).then((v) => outcome = String(v), (e) => outcome = "failed: " + e.message)`, args...)
	b.until("outcome !== undefined")
	return b.run("outcome")
}

const pagesOutbox = `const box = new Outbox(origin + "/field/");`

func (p *phone) goTo(screen string) { p.run(`location.hash = %s`, screen) }

// set gives a field a value at once, as pasting or choosing does.
func (b *tab) set(selector, value string) {
	b.t.Helper()
	b.see(selector, "")
	b.run(`((e) => { e.value = %s; for (const type of ["input", "change"]) e.dispatchEvent(new Event(type)) })(document.querySelector(%s))`, value, selector)
}

func TestACrewsSlipsSendNothingWrongAndLoseNothing(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "survey", 0, named("bridge/1", "St Mary's Bridge", 60), named("road/1", "Tromsø Road", 60), named("shelter/1", "Ash School", 60))
	front := newProxy(t, l, "norvale")
	p := switchOn(t, labtest.Dir(t), front.url+"/field/#code="+codeFor(t, l, "crew-1", "crew"))
	p.do(chromedp.EmulateViewport(375, 600, chromedp.EmulateMobile))
	p.enrol()
	holds := func(want string) {
		p.t.Helper()
		if got := p.await(pagesOutbox + `return (await box.reports()).map((r) => r.observation.thing)`); got != want {
			p.t.Errorf("the phone has reports on %q, want %q", got, want)
		}
	}

	p.step("a double tap only selects", func() {
		p.goTo("thing=road/1")
		p.doubleTap(".values button", "open", func() { p.see(".primary", "Report: open") })
		holds("")
	})
	p.step("a double tap does not reach the next screen", func() {
		p.goTo("")
		p.doubleTap(".places button", "Tromsø", func() {
			p.see("h1", "Tromsø")
			p.run(`window.reached = 0, document.body.addEventListener("click", () => reached++)`)
		})
		p.until(`reached === 0`)
	})
	p.step("a double tap dismisses one report", func() {
		p.await(pagesOutbox + `for (const thing of ["road/8", "road/9"]) await box.report({thing, attribute: "status", value: "closed", confidence: 400})`)
		p.goTo("")
		p.see(".tally", "2 refused")
		p.doubleTap("button", "Dismiss", func() { p.see(".tally", "1 refused") })
		holds("road/8")
	})
	p.step("a name is found however it is punctuated", func() {
		for typed, thing := range map[string]string{"St. Mary's": "bridge/1", "st.mary’s": "bridge/1", "marys": "bridge/1", "tromso": "road/1"} {
			p.set("[name=find]", "bridge/404")
			p.see(".unlisted", "bridge/404")
			p.set("[name=find]", typed)
			p.see(".places li:only-child small", thing)
		}
		p.set("[name=find]", "St Marry")
		p.see("main", "Nothing has been found by that name")
		p.gone(".unlisted")
	})
	p.step("a note is kept whole", func() {
		note := strings.Repeat("The deck is sound. ", 60) + "But a pier is not."
		p.goTo("thing=bridge/1")
		p.fill("[name=note]", "")
		p.run(`document.execCommand("insertText", false, %s)`, note)
		p.click("[name=home_only]", "")
		p.click("a", "Back")
		p.click(".places button", "St Mary")
		p.click(".values button", "closed")
		p.click(".primary", "Report: closed")
		p.see(".reports li", "Saved", note)
		if got := p.await(pagesOutbox + `return (await box.reports()).at(-1).observation.home_only`); got != "true" {
			p.t.Errorf("the note came back with home_only %s", got)
		}
	})
	p.step("numbers are read as they are meant", func() {
		p.goTo("thing=shelter/1")
		p.see("h1", "Ash School")
		p.set("select", "load_limit_t")
		for typed, read := range map[string]string{".5": "Report: 0.5 t", "7.125": "Report: 7.125 t", "7,125": "two ways", "1.200": "two ways", "1001": "up to 1000."} {
			p.set("[name=number]", typed)
			p.see("form", read)
		}
		p.set("select", "free_beds")
		p.until(`!document.querySelector("form").textContent.includes("in t")`)
		p.set("[name=number]", "1,5")
		p.see("form:invalid", "1.5, which is not a whole number")
	})
	p.step("a form that was left open is not the next crew's", func() {
		p.await(pagesOutbox + `await box.report({thing: "road/1", attribute: "status", value: "closed"}); await box.flush()`)
		p.goTo("thing=road/1")
		p.see("h1", "Tromsø")
		p.await(pagesOutbox+`await box.enrol([origin], %s)`, codeFor(t, l, "crew-2", "crew"))
		p.see("main", "now enrolled as crew-2")
		p.gone("form")
	})
	p.step("a phone that is enrolled again says that it is not ready", func() {
		defer front.with(func(_ http.ResponseWriter, r *http.Request) bool {
			return r.URL.Path == "/v1/places" || r.URL.Path == "/v1/vocabulary"
		})()
		p.goTo("code=" + codeFor(t, l, "crew-3", "crew"))
		p.pressEnrol()
		p.see("main", "crew-3: getting ready. Stay in coverage.")
		p.goTo("thing=road/1")
		p.see(".values button", "closed")
	})
	p.step("a former crew's reports are marked", func() {
		p.goTo("reports")
		p.see(".reports li:first-child", "Not yours", "crew-1 made this report")
		p.gone(".saved")
	})
	p.step("a proxy's notice does not replace the page", func() {
		var asked atomic.Int32
		defer front.with(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/field/" {
				asked.Add(1)
			}
			_, _ = io.WriteString(w, "<h1>Down for maintenance</h1>") // the phone may have gone
			return true
		})()
		for n := range int32(3) {
			p.load()
			p.see("main", "crew-3")
			labtest.Await(p.t, "the worker to ask for the page", func() bool { return asked.Load() > n })
		}
	})
}
