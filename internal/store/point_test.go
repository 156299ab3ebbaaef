package store_test

import (
	"testing"
	"time"

	"entente/internal/record"
	"entente/internal/store"
)

// A partner's wall clocks were set back in a power cut, and no crossing relates its two eras yet.
func TestImportPointsOfUnrelatedErasGoByNumberAndNotByLabel(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		before := store.Point{Era: record.NewEra(time.Now(), 0), MS: time.Hour.Milliseconds()}
		after := store.Point{Era: record.NewEra(time.Now().Add(time.Minute), 0), MS: 1}
		shown := func(want store.Point, when string) {
			if got := n.status().Imports[partner.name]; got.Era != want.Era.Name() {
				w.Errorf("%s, the point is of era %s, want %d", when, got.Era, want.Era)
			}
		}
		advance := func(partitions int, to store.Point, fresh bool) {
			for p := range partitions {
				n.stores[0].Store.Advance(partner.name, record.Partition(p), to, fresh)
			}
		}
		advance(record.Partitions, before, true)
		advance(1, after, true)
		shown(before, "with one partition in the new era")
		advance(record.Partitions, after, true)
		advance(record.Partitions, before, false)
		shown(after, "when a replica that is behind has been heard")
	})
}
