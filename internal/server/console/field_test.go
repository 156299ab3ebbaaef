package console_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func named(thing, name string, lat float64) client.Observation {
	return client.Observation{Thing: thing, Attribute: "name", Value: client.Text(name), Location: fmt.Appendf(nil, `{"type":"Point","coordinates":[10,%v]}`, lat)}
}

func TestAPhoneReportsThroughDaysWithoutCoverage(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "survey", 0, named("bridge/1", "Chain Bridge", 60.2), named("bridge/2", "Åsen Mill Bridge", 60.002),
		named("shelter/1", "Ash School <b>", 60.03), named("road/1", "River Road", 60.01))

	// Once it is armed, this lets the store save an upload, and holds back the answer.
	var armed atomic.Bool
	saved := make(chan struct{}, 100)
	proxy := reverseProxy(t, l.Networks["norvale"].URLs[0])
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == "/v1/observations" && armed.Load() {
			saved <- struct{}{}
			<-r.Request.Context().Done()
		}
		return nil
	}
	holder := httptest.NewServer(proxy)
	t.Cleanup(holder.Close)
	front, storage := behindNginx(t, holder.URL), labtest.Dir(t)
	trust := trusting(t, front.ca)
	p := switchOn(t, storage, front.url+"/field#code="+codeFor(t, l, "crew-7", "crew"), trust)
	d := &diary{t: t, operator: l.Operator("norvale")}
	send := func(says string) {
		d.note(says, func() { p.click("button.primary", "Report: "); p.see("[name=find]", "") })
	}

	p.step("field-enrol", func() { p.see("h1", "Enrol this phone") })
	p.step("field-nearest", func() {
		p.enrol()
		if got, err := chromedp.Call(p.ctx, page.GetInstallabilityErrors, cdp.Empty{}); err != nil || len(got.InstallabilityErrors) > 0 {
			t.Errorf("the page cannot be installed: %v, %v", got.InstallabilityErrors, err)
		}
		p.click("button", "Nearest first")
		p.see(".places li:first-child", "Åsen Mill Bridge", "220 m")
	})
	p.step("field-form", func() {
		p.click(".places button", "Åsen")
		p.click(".values button", "restricted")
		p.fill("[name=note]", "one lane")
		p.until(`document.documentElement.scrollWidth === 390 && [...document.querySelectorAll("button, select, a")].every((e) => e.offsetHeight >= 48)`)
	})
	send("bridge/2 restricted one lane")
	p.see(".tally", "All saved")

	front.stop()
	l.Do("advance", "72h")
	p.step("field-number", func() {
		p.load()
		p.fill("[name=find]", "school")
		p.click(".places button", "Ash School <b>")
		p.see("select", "free beds")
		p.run(`((e) => { e.value = "free_beds"; e.dispatchEvent(new Event("change")) })(document.querySelector("select"))`)
		p.fill("[name=number]", "1,200")
		p.see(".warning", "no mark between thousands")
		p.fill("[name=number]", "12")
	})
	send("shelter/1 12 ")
	p.checkTroubles()
	p.kill()
	l.Do("advance", "24h")
	p = switchOn(t, storage, front.url+"/field/", trust)
	p.step("field-waiting", func() {
		p.see(".tally", "1 waiting")
		p.fill("[name=find]", "asen")
		p.click(".places button", "Åsen")
		p.click(".values button", "closed")
		send("bridge/2 closed ")
		p.see(".tally", "2 waiting", "No connection")
	})

	l.Do("advance", "24h")
	armed.Store(true)
	front.start()
	p.run(`dispatchEvent(new Event("online"))`)
	<-saved
	p.see(".tally", "2 waiting")
	p.kill()
	armed.Store(false)
	l.Do("advance", "1h")
	p = switchOn(t, storage, front.url+"/field/#reports", trust)
	p.step("field-saved", func() { p.see(".tally", "All saved") })
	if widths := d.check(d.operator, "crew-7"); widths[0] > time.Minute {
		t.Errorf("a report that was made in coverage has a stamp of %s", widths[0])
	}
	p.checkTroubles()

	p.step("field-retired", func() {
		if _, err := d.operator.Retire(t.Context(), "crew-7"); err != nil {
			t.Fatal(err)
		}
		p.click("a", "Back")
		p.click(".places button", "River Road")
		p.click(".values button", "flooded")
		p.click("button.primary", "Report: ")
		p.see(".tally", "1 waiting", "Not enrolled")
	})

	desk := openTab(p.ctx, t, front.url+"/")
	desk.fill("[name=token]", l.Networks["norvale"].OperatorToken+"\r")
	desk.until(`document.querySelector(".frame")?.dataset.drawn > 0`)
	desk.why("bridge/2", "status")
	desk.see("main", "closed", "crew-7")
}

// Two outboxes share one device, on a page of another site. Calls are lost on the way there or back, or meet a captive portal; the page reloads; a store dies; the link is cut.
func TestTheJavaScriptClientSavesEachReportOnceUnderFaults(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly", "ostia")
	urls := l.Networks["norvale"].URLs
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `<!doctype html><script type="module">
			import { Outbox } from "`+urls[2]+`/field/outbox.js";
			const real = fetch;
			window.faults = [];
			window.fetch = async (...call) => {
				const fault = faults.shift();
				if (fault === "portal") return new Response("Sign in", { headers: { "Content-Type": "text/html" } });
				if (fault === "there") throw new TypeError("lost");
				const answer = await real(...call);
				if (fault === "back") throw new TypeError("lost");
				return answer;
			};
			window.boxes = [new Outbox(), new Outbox()];
		</script>`) // the browser would show nothing
	}))
	t.Cleanup(site.Close)
	p := switchOn(t, labtest.Dir(t), site.URL)
	await := func(script string, args ...string) string {
		p.until("window.boxes")
		p.run(`window.outcome = undefined, (`+script+`).then((v) => outcome = JSON.stringify(v ?? null), (e) => outcome = "failed: " + e.message)`, args...)
		p.until("outcome")
		return p.run("outcome")
	}
	code := codeFor(t, l, "pump", "source")
	await(`faults = ["back", "back", "back"], boxes[0].enrol(%s.split(" "), %s)`, strings.Join(urls, " "), code)
	if got := await(`boxes[0].enrol(%s.split(" "), %s)`, strings.Join(urls, " "), code); !strings.Contains(got, `"pump"`) {
		t.Fatalf("a second try with one code gave %s", got)
	}

	d, random := &diary{t: t, operator: l.Operator("norvale")}, rand.New(rand.NewPCG(48, 2))
	l.Do("cut")
	for step := range 70 {
		switch step {
		case 20:
			l.Do("kill", "norvale-store-1")
		case 50:
			l.Do("heal")
		}
		box := fmt.Sprintf("boxes[%d]", random.IntN(2))
		switch n := random.IntN(10); {
		case n < 4:
			thing, value := fmt.Sprint("road/", random.IntN(3)), []string{"open", "closed"}[random.IntN(2)]
			d.note(thing+" "+value+" ", func() { await(box+`.report({thing: %s, attribute: "status", value: %s})`, thing, value) })
		case n < 8:
			var faults []string
			for range random.IntN(7) {
				faults = append(faults, []string{"there", "back", "back", "portal"}[random.IntN(4)])
			}
			await(`faults = %s.split(" "), `+box+`.flush().catch(() => {}), Promise.resolve()`, strings.Join(faults, " "))
		case n < 9:
			p.load()
		default:
			l.Do("advance", fmt.Sprint(1+random.IntN(30), "h"))
		}
	}
	await(`boxes[0].report({thing: "road/1", attribute: "status", value: "open", confidence: 400})`)
	labtest.Await(t, "the outbox to drain", func() bool { return await(`faults = [], boxes[0].flush()`) == "null" })
	if got := await(`boxes[1].reports().then((all) => all.filter((r) => r.state !== "saved").map((r) => r.state + " " + r.error))`); !strings.HasPrefix(got, `["refused confidence`) || strings.Contains(got, `","`) {
		t.Errorf("the reports that are not saved are %s", got)
	}
	l.Do("start", "norvale-store-1")
	l.Settle()
	for network := range l.Networks {
		d.check(l.Operator(network), "pump")
	}
}

func TestAPhoneShowsOnlyWhatItsTokenMayReadAndOutlivesItsStore(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	store := l.Networks["norvale"].URLs[0]
	hidden, alias := named("depot/1", "Fuel dump", 60), named("bridge/2", "Convoy crossing", 60)
	hidden.HomeOnly, alias.HomeOnly = true, true
	report(t, l, "norvale", "survey", 0, named("bridge/1", "Chain Bridge", 60.2), named("bridge/3", "Mill Bridge", 60.1), status("bridge/1", "closed"), status("bridge/2", "open"), hidden, alias)

	crew, source := enrol(t, l, "norvale", "crew-1", "crew", 1), enrol(t, l, "norvale", "gauge", "source", 1)
	for _, c := range []struct{ token, path, want string }{
		{crew, "/v1/places?near=10,60", `{"places":[{"thing":"bridge/3","name":"Mill Bridge","position":{"lon":10,"lat":60.1}},` +
			`{"thing":"bridge/1","name":"Chain Bridge","position":{"lon":10,"lat":60.2}},{"thing":"bridge/2"}]}`},
		{crew, "/v1/places?text=chain", `{"places":[{"thing":"bridge/1","name":"Chain Bridge","position":{"lon":10,"lat":60.2}}]}`},
		{crew, "/v1/places?text=convoy", `{"places":[]}`},
		{crew, "/v1/places?text=depot", `{"places":[]}`},
		{crew, "/v1/places?near=10", `"status":400`},
		{crew, "/v1/thing?thing=bridge/1", `"status":403`},
		{source, "/v1/places", `"status":403`},
	} {
		if _, _, body := l.Get(store+c.path, c.token); !strings.Contains(string(body), c.want) {
			t.Errorf("%s gave %s, want %s", c.path, body, c.want)
		}
	}

	p := switchOn(t, labtest.Dir(t), store+"/field/#code="+codeFor(t, l, "chief", "officer"))
	p.step("field-officer", func() {
		p.enrol()
		p.click(".places button", "Chain Bridge")
		p.see(".known", "closed", "NORVALE Works")
		p.run(`scrollTo(0, 9999)`)
	})
	p.step("field-source", func() {
		p.run(`location.hash = "#code=" + %s`, codeFor(t, l, "volunteer", "source"))
		p.see(".warning", "enrolled as chief")
		p.enrol()
		p.fill("[name=find]", "bridge/1")
		p.see(".unlisted", "bridge/1")
	})
	p.click(".unlisted", "bridge/1")
	p.click(".values button", "open")
	if kept := p.run(`document.body.innerText`); strings.Contains(kept, "Chain") || strings.Contains(kept, "Works") {
		t.Errorf("a source's phone has a fact: %s", kept)
	}
	l.Do("pause", "norvale-store-1")
	p.click("button.primary", "Report: ")
	p.see(".tally", "All saved")
	l.Do("kill", "norvale-store-1")
	p.load()
	p.click(".places button", "bridge/1")
	p.click(".values button", "closed")
	p.click("button.primary", "Report: ")
	p.until(`document.querySelector(".reports li")?.textContent.match(/^Saved.*closed/)`)
	p.step("enrolling uses another store", func() {
		p.goTo("code=" + codeFor(t, l, "relief", "crew"))
		p.enrol()
	})
}
