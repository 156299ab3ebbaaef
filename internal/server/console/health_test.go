package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestHealthIsShownWhileStoresAreDown(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 4, 1, "norvale", "tessaly")
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.click("nav a", "Health")
	b.step("health-well", func() {
		b.see("h1", "The network is healthy")
		b.see("[data-backlog=tessaly]", "Up to date")
	})
	b.step("health-one-down", func() {
		l.Do("kill", "norvale-store-2")
		l.Do("cut")
		b.see("h2", "64 whole, 192 at risk", "3 of 4 stores")
		b.see(".steps li", "self-repair makes new copies", "entente link test")
	})
	b.step("health-no-majority", func() {
		l.Do("pause", "norvale-store-3")
		b.load()
		b.click("nav a", "Health")
		b.see("h1", "Part of the network is unavailable")
		b.see("[data-node=norvale-store-3]", "Down for")
		b.see(".steps li:first-child", "Do not replace them")
	})
	b.step("health-on-a-phone", func() {
		b.do(chromedp.EmulateViewport(390, 1700))
		b.until(`document.querySelector(".health").scrollWidth <= 390`)
	})
}
