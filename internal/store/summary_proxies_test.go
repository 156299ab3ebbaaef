package store_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

func TestASummarysDoubtEndsOnceItsReportHasComeAndBeenReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(10 * time.Minute)
		n, origin, third := w.triangle()
		hears := func(source string) func() error {
			return func() error {
				if f := n.fact("road/1"); !slices.ContainsFunc(f.Inputs, func(in client.Input) bool { return in.Source == source }) {
					return fmt.Errorf("the closure rests on %+v", f.Inputs)
				} else if n.status().Imports[origin.name].Summary {
					return errors.New("a summary stands")
				}
				return nil
			}
		}
		w.await(time.Minute, n.imported(origin, time.Time{}))
		w.cutRow([]*network{origin, n, third, origin}, memnet.Reset)
		w.leap(time.Hour)
		origin.save(origin.report("crew", 3, "road/1", "closed"))
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		w.await(time.Minute, n.reflects(origin, origin.now()))

		origin.share("road", "nobody")
		w.await(2*time.Minute, hears("summary:"+origin.name))
		origin.share("road", "all")
		w.await(15*time.Minute, hears("crew"))
		time.Sleep(5 * time.Second) // only a report that is provably later than the doubt can end it
		origin.save(origin.report("crew", 3, "road/1", "open"))
		w.await(15*time.Minute, n.imported(origin, origin.now()))
		if f := n.fact("road/1"); f.Hazard || f.Rank > 0 {
			w.Errorf("after the reopening: %s", f.Sentence)
		}
	})
}

func TestARuleOnAnotherKindDuringASummaryLeavesNoDoubt(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(func(origin, _ *network) {
			origin.save(origin.report("crew", 3, "road/1", "closed"), origin.report("crew", 3, "road/2", "closed"))
		})
		w.cut(origin, n, memnet.Reset)
		origin.save(origin.report("crew", 3, "road/1", "open"))
		origin.share("shelter", "nobody")
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		merged := n.imported(origin, origin.now())
		w.await(30*time.Minute, func() error {
			if f := n.fact("road/2"); !f.Hazard {
				w.Fatalf("the road that is still closed shows: %s", f.Sentence)
			} else if n.status().Imports[origin.name].Summary {
				return errors.New("a summary stands")
			}
			return merged()
		})
		time.Sleep(time.Minute)
		if w.must(n.holds(counts{origin.name: 3})()); n.fact("road/1").Rank > 0 {
			w.Errorf("the reopened road shows: %s", n.fact("road/1").Sentence)
		}
	})
}
