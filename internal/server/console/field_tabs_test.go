package console_test

import (
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/crosswalk"
)

func TestAHomeOnlyMarkOutlastsAnotherTabAndTheFirstReport(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "survey", 0, named("bridge/2", "Mill Bridge", 60.001))
	address := l.Networks["norvale"].URLs[0] + "/field"
	p := switchOn(t, labtest.Dir(t), address+"#code="+codeFor(t, l, "crew-7", "crew"))
	p.enrol()
	ctx, closeTab := chromedp.NewContext(p.ctx)
	defer closeTab()
	second := &tab{t: t, ctx: ctx, url: address + "#thing=bridge/2", rest: p.rest}
	second.load()
	second.see("h1", "Mill Bridge")
	send := func(b *tab) {
		b.click(".values button", "closed")
		b.click("button.primary", "Report: ")
		b.see("[name=find]", "")
		b.see(".tally", "All saved")
	}

	p.toFront()
	p.click("a", "Something new here")
	p.see(".places", "Mill Bridge")
	p.fill("[name=name]", "Looters")
	p.click("button.primary", "Next")
	p.click("label", "Keep from other networks")
	p.url = p.run("location.href")
	second.toFront()
	second.fill("[name=note]", "by the weir")
	send(second)

	reopen := func() {
		p.toFront()
		p.do(chromedp.Navigate("about:blank"))
		p.load()
		p.see("h1", "Looters")
		p.see("[name=home_only]:checked", "")
	}
	shared := func() (names []string) {
		things, err := crosswalk.Things(t.Context(), l.Operator("norvale"), "hazard")
		if err != nil {
			t.Fatal(err)
		}
		for _, thing := range things {
			names = append(names, thing.Name)
		}
		return names
	}
	for range 2 {
		reopen()
		if send(p.tab); shared() != nil {
			t.Fatalf("a partner may be shown %q", shared())
		}
	}
	reopen()
	p.click("label", "Keep from other networks")
	p.run(`scrollTo(0, 0)`) // from under the bar
	send(p.tab)
	labtest.Await(t, "the first shared report to bring the name", func() bool { return len(shared()) == 1 && shared()[0] == "Looters" })
}

func (b *tab) toFront() {
	b.t.Helper()
	if _, err := chromedp.Call(b.ctx, page.BringToFront, cdp.Empty{}); err != nil {
		b.t.Fatal(err)
	}
}
