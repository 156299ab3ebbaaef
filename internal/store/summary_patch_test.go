package store_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// An all-clear counts only with its patch. A round trip is long enough for readers to come between the asking and the answer.
func TestAPicturePointWaitsForItsPatch(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 400 * time.Millisecond}
		origin, n := w.summarised(func(origin, _ *network) { origin.save(origin.report("crew", 3, "bridge/1", "closed")) })
		w.cut(origin, n, memnet.Reset)
		origin.save(origin.report("crew", 3, "bridge/1", "open"))
		saved := origin.now()
		time.Sleep(10 * time.Second) // so that the patch's point is well past it
		w.cut(origin, n, memnet.Whole)
		w.await(time.Minute, func() error {
			fact := n.fact("bridge/1")
			point := fact.Imports[origin.name]
			if point.UrgentAsOf == nil || !point.UrgentAsOf.After(saved) {
				return fmt.Errorf("it is at %+v", point)
			} else if fact.Value.Text != "open" || !point.Summary {
				w.Fatalf("with %+v: %s", point, fact.Sentence)
			}
			return nil
		})
	})
}
