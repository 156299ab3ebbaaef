package console_test

import (
	"bytes"
	"fmt"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestALinkThatBringsNothingIsNoMerge(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	l.Reporter("tessaly", "patrol", "Grid").Say(status("road/ford", "open"))
	l.Settle()
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.run(`window.standbys = %s.split(" ")`, fmt.Sprint(l.Networks["norvale"].URLs[1], " ", l.Networks["norvale"].URLs[2]))
	const report = `document.querySelector("iframe")?.contentDocument?.body?.innerText`
	reportSays := func(text string) {
		b.visit("sitrep")
		b.until(report + `?.includes("The link to tessaly")`)
		if got := b.run(report); b.run(report+`.includes(%s) && !`+report+`.includes("under way")`, text) != "true" {
			b.t.Errorf("the report should say %q: %.500s", text, got)
		}
	}
	each := func(verb, network string, stores ...int) {
		for _, i := range stores {
			l.Do(verb, fmt.Sprint(network, "-store-", i))
		}
	}
	b.step("the partner's stores are dead", func() {
		each("kill", "tessaly", 1, 2, 3)
		l.Do("advance", "30m")
		b.see("[data-partner]", "waiting for tessaly", "30 min ago")
		reportSays("is up, but")
		labtest.Await(b.t, "ten seconds of silence", func() bool {
			_, _, links := l.Get(l.Networks["norvale"].URLs[0]+"/v1/links", l.Networks["norvale"].OperatorToken)
			return bytes.Contains(links, []byte(`"stalled":"partner"`))
		})
		reportSays("it has sent nothing for at least 30 minutes")
	})
	each("start", "tessaly", 1, 2, 3)
	l.Settle()
	b.step("two of our own are", func() {
		each("kill", "norvale", 2, 3)
		l.Do("advance", "30m")
		b.see(".banner", "cannot reach a majority")
		b.see("[data-partner]", "this network's stores cannot take reports in")
		b.lacks(".banner", "waiting for tessaly")
		reportSays("this network's own stores cannot take its reports in")
	})
}
