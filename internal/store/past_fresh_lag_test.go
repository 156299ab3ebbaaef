package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

// The time is read before the journal has the merge, and again and again until it has ended.
func TestATimeInACutThatSpansALeapNeverReadsAsFlowing(t *testing.T) {
	t.Parallel()
	for stores, cutFor := range map[int]time.Duration{1: 400 * time.Millisecond, 3: 50 * time.Millisecond} {
		t.Run(cutFor.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.found("norvale", stores), w.found("tessaly", 1)
				w.link(a, b)
				w.boot()
				b.save(b.report("crew", 2, "road/ford", "open"))
				time.Sleep(20 * time.Second)
				w.cut(a, b, memnet.Reset)
				cut := b.now()
				w.leapt.Add(int64(3 * time.Hour))
				late := a.now()
				time.Sleep(cutFor)
				w.cut(a, b, memnet.Whole)
				for range 40 {
					time.Sleep(150 * time.Millisecond)
					f, err := a.api().Fact(w.Context(), "road/ford", "status", client.KnownAt(late))
					w.must(err)
					if point := f.Imports[b.name].AsOf; point == nil || point.After(cut.Add(time.Minute)) {
						w.Fatalf("the link was cut at %v, and at %v the import point is said to have been %v", cut, late, point)
					}
				}
			})
		})
	}
}
