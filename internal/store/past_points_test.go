package store_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

// Most partitions are empty, so they have no checkpoint that could give an import point.
func TestAnExportOfThePastSaysHowFarANearlyEmptyNetworkHadImported(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		type moment struct{ at, least, most time.Time }
		var moments []moment
		note := func(least time.Time) {
			time.Sleep(15 * time.Second)
			at := a.now()
			moments = append(moments, moment{at, least, *a.status().Imports[b.name].AsOf})
			time.Sleep(3 * time.Second)
		}
		report := func(thing string) time.Time {
			b.save(b.report("crew", 2, thing, "closed"))
			defer time.Sleep(10 * time.Second)
			return b.now()
		}
		live := report("road/live")
		note(time.Time{})
		w.cut(a, b, memnet.Reset)
		carried := report("road/carried")
		note(live)
		a.carryIn(b.carryOut(a, true))
		merged := report("road/merged")
		note(carried)
		healed := a.now()
		w.cut(a, b, memnet.Whole)
		a.lastMerge(healed)
		note(merged)
		for i, m := range moments {
			var file bytes.Buffer
			label, err := a.at(a.stores[i%3]).ExportLabelled(w.Context(), &file, "csv", client.KnownAt(m.at))
			w.must(err)
			if asOf := label.Imports[b.name].AsOf; asOf == nil || asOf.Before(m.least) || asOf.After(m.most) || strings.Contains(file.String(), "never") {
				w.Errorf("export %d is as of %v, not from %s to %s", i, asOf, m.least, m.most)
			}
		}
	})
}
