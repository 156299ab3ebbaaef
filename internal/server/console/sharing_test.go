package console_test

import (
	"cmp"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestTheConsoleShowsWhoGetsWhatAndWhichFactsArePartial(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	l.Reporter("norvale", "crew", "County Roads").Say(status("road/hill", "open"), status("bridge/7", "open"))
	rules, err := l.Restrict("road")
	if err = cmp.Or(err, l.Operator("tessaly").Publish(t.Context(), rules["tessaly"]...)); err != nil {
		t.Fatal(err)
	}
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.step("a partial fact is not clear", func() {
		b.see("tbody tr:not(:has(.icon.clear))", "road/hill", "open", "partial")
		b.see("tbody tr:has(.icon.clear)", "bridge/7")
		b.see(".partner", "But not for road")
		b.why("road/hill", "status")
		b.see(".page", "It is partial")
		b.fits("a partial fact")
	})
	b.step("who gets what", func() {
		b.click("nav a", "Treaty")
		b.see("section", "Who gets what", "tessaly", "road", "Withheld until its own rule is as strict")
		b.fits("who gets what")
	})
	b.step("a thing with no reports is partial", func() {
		b.visit("why?thing=road/unheard-of")
		b.see(".verdict", "That does not mean all is well", "It is partial", "tessaly")
		b.fits("no reports")
	})

	signIn := func(network, token string) {
		b.checkTroubles()
		b.url = l.Networks[network].URLs[0] + "/?" + strings.ReplaceAll(b.t.Name(), "'", "") + "#token=" + token
		b.load()
		b.see(".brand", network)
	}
	l.Reporter("norvale", "second", "County Roads").Say(status("road/hill", "closed"), status("road/old", "closed"))
	l.Do("advance", "1h")
	l.Reporter("norvale", "third", "County Roads").Say(status("road/new", "open"))
	officer := enrol(t, l, "norvale", "berg", "officer", 1)
	b.step("a ruling's preview says partial", func() {
		signIn("norvale", officer)
		b.why("road/hill", "status")
		b.choose("open")
		b.see(".result .shown:last-child", "open", "partial")
	})
	b.step("a bulk preview says partial", func() {
		b.visit("contested")
		b.tick("road/hill")
		b.click("button", "Rule on these")
		b.set("[name=as]", "open")
		b.see(".preview summary .shown:last-child", "open", "partial")
	})
	b.step("a link's preview says partial", func() {
		if _, err := l.Operator("norvale").As(officer).Same(t.Context(), client.Statement{Say: "apart", Pairs: [][]string{{"road/old", "road/new"}}}); err != nil {
			b.t.Fatal(err)
		}
		b.visit("same?show=apart")
		b.click("tbody input", "")
		b.click("button:enabled", "Accept")
		b.see("dialog td:last-child", "open", "partial")
	})
	b.step("a treaty's preview says partial", func() {
		signIn("norvale", l.Networks["norvale"].OperatorToken)
		b.visit("treaty")
		b.until(`document.querySelector("textarea")?.value.includes("flooded")`)
		b.set("textarea", strings.Replace(b.run(`document.querySelector("textarea").value`), `["closed", "flooded"]`, `["flooded"]`, 1))
		b.click("button.primary", "Preview")
		b.see(".differences td:last-child", "partial")
	})
	b.step("a ruling says who is not told", func() {
		rules, err := l.Restrict("bridge")
		if err = cmp.Or(err, l.Operator("tessaly").Publish(t.Context(), rules["tessaly"]...)); err != nil {
			b.t.Fatal(err)
		}
		l.Reporter("tessaly", "patrol", "Grid").Say(status("bridge/secret", "open"))
		signIn("tessaly", enrol(t, l, "tessaly", "ivo", "officer", 0))
		b.why("bridge/secret", "status")
		b.choose("closed")
		b.see(".result", "withheld from norvale, which will not be told")
		b.fits("who is not told")
	})
	b.step("a restricted kind's files are offered as home-only", func() {
		b.visit("why?thing=bridge/secret")
		b.see(".verdict", "open")
		for _, file := range []string{"Evidence", "Lineage", "All reports"} {
			b.click("button:enabled", file)
			b.see("dialog", "this kind of thing is restricted")
			b.fits("a restricted file")
			if saved := b.saved(func() { b.click("dialog button", "With them") }); !strings.Contains(saved, `"open"`) {
				b.t.Errorf("%s lacks the report: %.200s", file, saved)
			}
		}
	})
}
