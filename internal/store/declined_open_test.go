package store_test

import (
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAHeldReportOfADeclinedKindRaisesNoAlert(t *testing.T) {
	inWorld(t, func(w *world) {
		utility, county := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(county, utility)
		w.bootWithOptionalMeters()
		time.Sleep(10 * time.Second)
		utility.saveMeters(1, "closed")
		w.await(time.Minute, county.shows("meter/0"))
		county.declineMeters(true)
		time.Sleep(30 * time.Second)
		if f := county.fact("meter/0"); !f.Partial || !strings.Contains(f.Sentence, "out of date") {
			w.Errorf("the county says %q", f.Sentence)
		}
		alerts, err := county.api().Changes(w.Context(), client.Param("on", "hazard"))
		w.must(err)
		knownissue.Shows(w.T, "held-declined-hazard-raises-alerts", len(alerts.Facts) > 0, "it alerts of %v", alerts.Facts)
	})
}
