package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAProposedLinkIsAccepted(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	report(t, l, "norvale", "crew", 1, status("bridge/1", "open"))
	report(t, l, "tessaly", "patrol", 1, status("bridge/t-9", "closed"))
	proposer := l.Operator("tessaly").As(enrol(t, l, "tessaly", "ivo", "officer", 0))
	if _, err := proposer.Same(t.Context(), client.Statement{Say: "same", Pairs: [][]string{{"bridge/t-9", "bridge/1"}}}); err != nil {
		t.Fatal(err)
	}
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "maria", "officer", 0))
	b.why("bridge/1", "status")
	b.see("article", "May be the same thing as bridge/t-9", "only warns")
	b.click("nav a", "Linked ids")
	b.see("table", "bridge/t-9", "proposed", "tessaly")
	b.run(`document.querySelector("thead input").click()`)
	b.until(`!document.querySelector("article button").disabled`)
	b.click("button", "Accept")
	b.see("dialog", "Accept 1 pair?")
	b.shoot("accept-link")
	b.click("dialog button", "Accept 1 pair")
	b.gone("dialog")
	b.see("article", "0 of 0 pairs")
	b.why("bridge/1", "status")
	b.see("article", "Also known as bridge/t-9")
	b.see(".verdict", "closed")
	b.shoot("linked-verdict")
}

func TestAnOperatorMarksARoadsSegmentsAsItsParts(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "crew", 1, status("road/mill-lane", "open"), status("road/sr-9:0.0", "closed"), status("road/sr-9:1.4", "open"))
	pairs := [][]string{{"road/mill-lane", "road/sr-9:0.0"}, {"road/mill-lane", "road/sr-9:1.4"}}
	if _, err := l.Operator("norvale").As(enrol(t, l, "norvale", "ivo", "officer", 0)).Same(t.Context(), client.Statement{Say: "same", Pairs: pairs}); err != nil {
		t.Fatal(err)
	}
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	shoot := func(name string) {
		for _, width := range []int64{390, 1280} {
			b.do(chromedp.EmulateViewport(width, 800))
			b.until(`document.documentElement.scrollWidth <= innerWidth`)
			b.shoot(fmt.Sprint(name, "-", width))
		}
	}
	b.click("nav a", "Linked ids")
	b.see("article", "An ambiguous pair joins nothing", "road/sr-9:1.4", "norvale: one thing", "Accept", "Refuse")
	b.run(`document.querySelector("thead input").click()`)
	b.until(`!document.querySelector("article button").disabled`)
	shoot("ambiguous-pairs")
	b.click("button", "Mark as parts")
	b.see("dialog", "Mark 2 parts?", "1 fact would show less danger", "You speak as")
	firstPartIs := func(id string) {
		b.until(fmt.Sprintf(`document.querySelector("dialog tbody td").textContent === %q && !document.querySelector("dialog .primary").disabled`, id))
	}
	for _, part := range []string{"road/sr-9:0.0", "road/mill-lane"} {
		firstPartIs(part)
		b.click("dialog button", "Swap")
	}
	firstPartIs("road/sr-9:0.0")
	shoot("mark-parts")
	b.click("dialog button", "Mark 2 parts")
	b.gone("dialog")
	b.see("article", "0 of 0 pairs")
	b.why("road/mill-lane", "status")
	b.see(".verdict", "closed", "the verdict on its part", "Its parts: road/sr-9:0.0, road/sr-9:1.4")
	shoot("whole")
	b.why("road/sr-9:1.4", "status")
	b.see(".verdict", "open", "A part of road/mill-lane")
}
