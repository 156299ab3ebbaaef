package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/knownissue"
)

// The copy runs later than the network's next start, as far as the stores can tell. So does a network that is then rolled back under slow clocks.
func TestATokenOfACopyAtTheSameAddressesRaisesNoSuspicion(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		device := n.newCrew()
		n.halt()
		images := n.snapshot()
		w.leapt.Add(int64(time.Hour))
		n.start()
		time.Sleep(30 * time.Second)
		now, err := n.api().Time(w.Context())
		w.must(err)
		n.halt()
		w.leapt.Add(-int64(time.Hour))
		n.rollBack(images)
		device.timeToken = now.Token
		device.reportThrough(n.stores...)
		time.Sleep(time.Minute)
		knownissue.Shows(w.T, "copys-token-is-suspected", len(n.state().Suspicions()) > 0, "the suspicions are %+v, and the losses %+v", n.state().Suspicions(), n.state().Losses())
	})
}
