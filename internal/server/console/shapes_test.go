package console_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestTheMapDrawsLinesAndAreas(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	road, lane, zone := status("road/1", "closed"), status("road/2", "open"), status("zone/1", "flooded")
	// The first road passes through the middle of the view, where it has no mark.
	road.Location = []byte(`{"type":"LineString","coordinates":[[10,60],[10.03,60],[10.03,60.03]]}`)
	lane.Location = []byte(`{"type":"LineString","coordinates":[[9.99,59.99],[10,59.995],[10.02,59.992]]}`)
	zone.Location = []byte(`{"type":"Polygon","coordinates":[[[9.99,60.004],[10.01,60.003],[10.015,60.01],[9.995,60.012],[9.99,60.004]]]}`)
	report(t, l, "norvale", "survey", 0, road, lane, zone)
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	b.until(`document.querySelector(".frame")?.dataset.drawn > 0`)
	b.visit("?area=9.98,59.985,10.03,60.015")
	b.step("shapes", func() {
		b.until(`((c) => { if (!c) return false; const r = c.getBoundingClientRect();
			c.dispatchEvent(new MouseEvent("mousemove", {bubbles: true, clientX: r.x + r.width/2, clientY: r.y + r.height/2}));
			return document.querySelector(".hover")?.textContent.includes("road/1") })(document.querySelector("canvas"))`)
	})
	b.fits("shapes")
	b.checkTroubles()
}

// Among thousands of things a tile has only counts, and the cell that counts a long road may be far out of view.
func TestTheMapDrawsAWideHazardAmongThousandsOfThings(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	highway := status("road/highway", "closed")
	highway.Location = []byte(`{"type":"LineString","coordinates":[[9.5,60],[10.1,60]]}`)
	all := []client.Observation{highway}
	for i := range 2500 {
		street := status(fmt.Sprint("road/", i), "open")
		street.Location = fmt.Appendf(nil, `{"type":"Point","coordinates":[%v,%v]}`, 10.001+float64(i%50)/1e5, 60.004+float64(i/50)/1e5)
		all = append(all, street)
	}
	report(t, l, "norvale", "survey", 0, all...)
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	b.until(`document.querySelector(".frame")?.dataset.drawn > 0`)
	for _, filter := range []string{"", "&hazard=true"} {
		b.visit("?area=9.98,59.99,10.02,60.01" + filter)
		b.until(`((c) => { if (!c) return false; const r = c.getBoundingClientRect();
			c.dispatchEvent(new MouseEvent("mousemove", {bubbles: true, clientX: r.x + r.width/2, clientY: r.y + r.height/2}));
			return document.querySelector(".hover")?.textContent.includes("road/highway") })(document.querySelector("canvas"))`)
		if page := b.run("document.body.innerText"); strings.Contains(page, "Nothing in this view") {
			t.Errorf("with %q the page says: %s", filter, page)
		}
	}
	b.checkTroubles()
}
