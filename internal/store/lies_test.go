package store_test

import (
	"fmt"
	"testing"
	"time"

	"entente/internal/memnet"
	"entente/internal/record"
)

// The drive's blocks have later reports too, and so reach past the summary.
func TestASummaryIsComparedWithAHistoryOnADrive(t *testing.T) {
	for _, lies := range []bool{false, true} {
		t.Run(fmt.Sprint("lies ", lies), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.lingering(time.Hour)
				origin, n := w.apart(4, 1000)
				for _, m := range origin.stores {
					m.Store.Falsify(func(r *record.Record) {
						if lies {
							r.Value = record.TextValue("restricted")
						}
					})
				}
				w.cut(origin, n, memnet.Whole)
				time.Sleep(10 * time.Second)
				if w.cut(origin, n, memnet.Reset); !n.status().OnSummary() {
					w.Fatal("no summary stands")
				}
				origin.storm(4, 200)
				n.carryIn(origin.carryOut(n, false))
				if time.Sleep(time.Minute); lies {
					w.must(n.alarmed("signed a summary")())
				} else {
					n.findsHonest()
				}
			})
		})
	}
}
