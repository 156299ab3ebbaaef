package console_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"example.org/entente/internal/testkit/lab/labtest"
)

// breakOff cuts an answer short. A browser would itself repeat a request to which nothing at all had come.
func breakOff(w http.ResponseWriter) {
	w.Header().Set("Content-Length", "2")
	_, _ = w.Write([]byte("{")) // it is meant to fail
}

func TestAFailedFirstCallSignsNobodyOut(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "tessaly")
	token := enrol(t, l, "tessaly", "wall", "reader", 0)
	b, p := behindProxy(t, l, "tessaly", token)
	var failures atomic.Int64
	p.with(func(w http.ResponseWriter, r *http.Request) bool {
		fails := r.URL.Path == "/v1/me" && failures.Add(-1) >= 0
		if fails {
			breakOff(w)
		}
		return fails
	})
	b.step("after a reload", func() {
		failures.Store(1)
		b.load()
		b.see(".brand", "tessaly")
	})
	b.step("one who waits can sign out", func() {
		failures.Store(1000)
		b.load()
		b.see(".signin", "The store did not answer", "keeps trying")
		b.click("button", "Sign out")
		b.see("[name=token]", "")
		failures.Store(0)
		time.Sleep(3 * time.Second) // in which the page would have tried again
		b.until(`document.querySelector("[name=token]") && !sessionStorage["entente.token"]`)
	})
	b.step("after a sign-in link", func() {
		failures.Store(1)
		b.url += "/?anew#token=" + token
		b.load()
		b.see(".brand", "tessaly")
	})
}

func TestATabMovesOnFromAStoreThatDiesAsItReloads(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.until(`sessionStorage["entente.stores"]`)
	const holdCalls = `{ const send = fetch, held = new Promise((go) => window.release = go); window.fetch = (...all) => held.then(() => send(...all)) }`
	if _, err := chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: holdCalls}); err != nil {
		t.Fatal(err)
	}
	b.load()
	l.Do("kill", "norvale-store-1")
	b.run(`window.standbys = %s.split(" "), release()`, strings.Join(l.Networks["norvale"].URLs, " "))
	b.see(".standby", "This page has moved to norvale-store-")
}
