package store_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"entente/internal/memnet"
	"entente/internal/record"
)

// The twin's partition has a backlog, so the thing's own is up to date long before it.
func TestAnAllClearIsNotLabelledPastATwinThatIsStillCrossing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 10 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		origin, n := w.apart(1, 0)
		n.save(n.report("office", 2, "road/a1", "open"))
		closures, random := make([]record.Record, 4000), rand.New(rand.NewPCG(1, 1))
		for i := range closures {
			closures[i] = origin.report("crew", 2, "road/A1", "closed")
			closures[i].ObservedAt = int64(i)<<40 + random.Int64N(1<<40)
		}
		origin.save(closures...)
		mark := origin.now()
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		w.await(time.Minute, func() error {
			fact := n.fact("road/a1")
			if !fact.Clear {
				return nil
			}
			if point := fact.Imports[origin.name]; point.PictureAsOf != nil && point.PictureAsOf.After(mark) {
				w.Fatalf("it is clear as of %v, and its twin was closed before %v", point.PictureAsOf, mark)
			}
			return errors.New("the twin has not come")
		})
	})
}
