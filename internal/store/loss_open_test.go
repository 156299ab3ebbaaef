package store_test

import (
	"testing"
	"time"

	"entente/internal/testkit/knownissue"
)

func TestTheJournalOfArrivalsOutlastsACrash(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.await(time.Minute, a.imported(b, time.Time{}))
		time.Sleep(time.Minute)
		before := a.appended()
		b.populate(1)
		for start := time.Now(); a.status().Observations[b.name] == 0 && time.Since(start) < time.Minute; {
			time.Sleep(time.Millisecond)
		}
		var journalled int64
		for _, m := range a.stores {
			journalled += m.Store.Stats().Appended
		}
		knownissue.Shows(w.T, "arrivals-are-journalled-late", journalled == before, "a report is shown, and the journal has gained %d entries", journalled-before)
	})
}
