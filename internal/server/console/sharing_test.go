package console_test

import (
	"cmp"
	"testing"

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
}
