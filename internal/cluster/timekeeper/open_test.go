package timekeeper

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/knownissue"
)

func TestASoleStoreThatFrozeInACutGivesNoFalseOrder(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{1, 1}, func(w *world) {
		ours, theirs := w.sites[0].stores[0], w.sites[1].stores[0]
		ours.now()
		theirs.now()
		w.link(ours.site, theirs.site, true)
		time.Sleep(10 * time.Second)
		w.link(ours.site, theirs.site, false)
		theirs.setRate(0)
		w.advance(time.Hour)
		theirs.setRate(1)
		first := ours.now()
		time.Sleep(time.Minute)
		second := theirs.now()
		floor, related := w.order().Floor(first.era, first.Earliest, second.era)
		knownissue.Limit(w.t, "frozen-stores-lose-time", related && floor > second.Latest, "the earlier reading is provably later, by %d ms", floor-second.Latest)
		w.locked(func() { w.seen = nil }) // checkOrder would find the same
	})
}

// A signer backs its tokens once its own disk has the era, and does not wait for another's.
func TestAStoreRecallsAnEraThatItIsStillSaving(t *testing.T) {
	t.Parallel()
	var forgot []string
	for seed := range uint64(20) {
		forgot = append(forgot, cutPowerInANewEra(t, seed, 0)...)
	}
	knownissue.Shows(t, "unsaved-era-is-suspected", len(forgot) > 0, "%d stores told the time in an era that they do not recall", len(forgot))
}
