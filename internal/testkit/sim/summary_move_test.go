package sim

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// The store that is away may alone hold records that a summary covers. No point may pass them, or the summary would leave doubts that nobody made.
func TestASummaryOutlastsARollbackInAMove(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		w.summariseAlways(30 * time.Second)
		w.build(pair, small)
		w.storm()
		stop := w.load()
		w.cutLinks(memnet.Whole)
		w.sleep(5 * time.Second)
		w.networks[0].rollBackInAMove()
		stop()
		w.converge()
	})
}
