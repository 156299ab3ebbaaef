package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
)

func TestOnlyAWarierReportRefusesALinkAfterItsDryRun(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.small(1)
		a.save(a.report("crew", 2, "road/a", "closed"))
		time.Sleep(time.Hour)
		a.save(a.report("engineer", 4, "road/b", "open"), a.report("sensor", 0, "road/a", "open"))
		officer := a.officer()
		for _, value := range []string{"restricted", "open"} {
			link := client.Statement{Say: "same", Pairs: [][]string{{"road/a", "road/b"}}, DryRun: true}
			dry, err := officer.Same(w.Context(), link)
			if w.must(err); len(dry.Results[0].Opens) == 0 {
				w.Fatalf("the link opens nothing")
			}
			a.save(a.report("sensor", 0, "road/a", value))
			link.DryRun, link.Seen = false, dry.Seen
			if _, err = officer.Same(w.Context(), link); (err == nil) != (value == "open") {
				w.Fatalf("after a report of %s the link gets %v", value, err)
			}
			a.save(a.report("sensor", 0, "road/a", "open"))
		}
	})
}
