package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

func TestReportMadeAsTheLinkReturnsPassesTheBacklog(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 20_000, Fair: true}
		a, b := w.pair(3)
		w.await(time.Minute, b.imported(a, time.Time{}))
		w.cut(a, b, memnet.Reset)
		a.populate(100_000)
		time.Sleep(time.Minute)
		healed := a.now()
		w.cut(a, b, memnet.Whole)
		a.save(a.report("crew", 2, "road/new", "open"))
		w.await(10*time.Second, func() error {
			_, err := b.api().Fact(w.Context(), "road/new", "status")
			return err
		})
		if b.imported(a, healed)() == nil {
			w.Error("the backlog was too small to be in the way")
		}
		w.await(5*time.Minute, b.imported(a, healed))
		w.must(b.holds(counts{a.name: 100_001})())
	})
}
