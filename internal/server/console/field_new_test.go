package console_test

import (
	"math"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/crosswalk"
)

func TestACrewReportsSomethingNewWithoutCoverage(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "survey", 0, named("bridge/1", "Chain Bridge", 60.2), named("bridge/2", "Mill Bridge", 60.001))
	front := behindNginx(t, l.Networks["norvale"].URLs[0])
	p := switchOn(t, labtest.Dir(t), front.url+"/field#code="+codeFor(t, l, "crew-7", "crew"), trusting(t, front.ca))
	p.enrol()
	front.stop()
	describe := func(name, near string) {
		p.click("a", "Something new here")
		p.see(".places", near)
		p.fill("[name=name]", name)
	}
	send := func(waiting string) {
		p.click(".values button", "closed")
		p.click("button.primary", "Report: ")
		p.see(".tally", waiting)
	}

	p.step("field-new", func() { describe("Wire down", "Mill Bridge") })
	p.click("button.primary", "Next")
	p.step("field-new-form", func() { p.see("h1", "Wire down") })
	p.checkTroubles()
	form := p.run("location.href")
	p.do(chromedp.Navigate("about:blank"))
	p.url = form
	p.load()
	p.see("h1", "Wire down")
	send("2 waiting")
	describe("Cable on the road", "Wire down")
	p.click("button.primary", "Next")
	send("4 waiting")
	describe("Looters", "Wire down")
	p.click("button.primary", "Next")
	p.click("label", "Keep from other networks")
	p.run(`scrollTo(0, 0)`)
	send("6 waiting")
	front.start()
	p.run(`dispatchEvent(new Event("online"))`)
	p.step("field-new-saved", func() { p.see(".tally", "All saved") })
	p.checkTroubles()

	operator := l.Operator("norvale")
	labtest.Await(t, "three hazards", func() bool {
		page, err := operator.Facts(t.Context(), client.Param("kind", "hazard"), client.Param("attribute", "status"))
		return err == nil && len(page.Facts) == 3 && page.Facts[0].Hazard
	})
	things, err := crosswalk.Things(t.Context(), operator, "hazard")
	if err != nil {
		t.Fatal(err)
	}
	var shared []string
	for _, thing := range things {
		if shared = append(shared, thing.Name); math.Hypot(thing.At.Lon-10, thing.At.Lat-60) > 1e-6 {
			t.Errorf("%s is at %v", thing.Name, thing.At)
		}
	}
	if slices.Sort(shared); !slices.Equal(shared, []string{"Cable on the road", "Wire down"}) {
		t.Errorf("a partner may be shown %q", shared)
	}
	if all := crosswalk.Suggest(things, 50); len(all) != 1 {
		t.Errorf("the suggestions are %v", all)
	}
}
