package console_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAnOfficerSeesWhatTheMergeChangedAndWhatWasKnownBefore(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	operator := l.Operator("norvale")
	l.Do("cut")
	report(t, l, "norvale", "crew", 1, status("road/ford", "closed"), status("road/<b>mill</b>", "closed"), status("bridge/7", "open"))
	l.Do("advance", "1h")
	var inTheCut time.Time
	labtest.Await(t, "a checkpoint", func() bool {
		links, err := operator.Links(t.Context())
		if err != nil || links.Now == nil {
			return false
		}
		inTheCut = *links.Now
		_, err = operator.Fact(t.Context(), "road/ford", "status", client.KnownAt(inTheCut))
		return err == nil
	})
	l.Do("advance", "5h")
	report(t, l, "tessaly", "patrol", 1, status("road/ford", "open"), status("road/<b>mill</b>", "restricted"), status("line/3", "down"), status("bridge/7", "open"))
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall", "reader", 0))
	b.click("nav a", "Merges")
	b.see(".merges", "No merge has brought any report yet")
	l.Do("heal")
	b.step("merges", func() {
		b.see(".story", "tessaly", "had brought 4 reports")
		merges, err := operator.Merges(t.Context())
		held, errStatus := operator.Status(t.Context())
		if err != nil || errStatus != nil || len(merges.Merges) != 1 || merges.Merges[0].Records != 4 || held.Observations["tessaly"] != 4 {
			t.Fatalf("the merges are %+v, %v, and the status is %+v, %v", merges, err, held, errStatus)
		}
		b.see(".merges tbody tr:first-child", "road/ford", "closed", "open", "Hazard became an all-clear")
		b.see(".merges tbody", "road/<b>mill</b>", "line/3")
		b.until(`/^All\s*3$/.test(document.querySelector(".tabs a").textContent.trim())`)
	})
	b.step("merges-on-a-phone", func() {
		b.do(chromedp.EmulateViewport(390, 900))
		b.until(`document.querySelector(".merges").scrollWidth <= 390`)
	})
	b.click(".tabs a", "New hazard")
	b.until(`document.querySelectorAll(".merges tbody tr").length === 1`)
	b.why("road/ford", "status")
	b.click("footer a", "What was known earlier")
	b.step("known-on-a-phone", func() {
		b.see(".known form", "What norvale knew at")
		b.run(`location.hash += "&at=` + inTheCut.UTC().Format(time.RFC3339Nano) + `"`)
		b.see(".known", "This is the past", `Settled as "closed"`)
	})
	b.step("known", func() {
		b.do(chromedp.EmulateViewport(1280, 720))
		proven, err := evidence.Verify([]byte(b.saved(func() { b.click("button", "Save the evidence") })))
		if err != nil || !proven.Verdicts[0].Hazard {
			t.Errorf("the evidence gives %+v, %v", proven, err)
		}
	})
}
