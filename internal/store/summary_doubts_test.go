package store_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

func TestASummaryThatEndsWithoutItsRecordsOpensNothing(t *testing.T) {
	for story, c := range map[string]struct {
		befall  func(origin, n, third *network)
		crosses bool
	}{
		"its origin is dropped": {func(origin, n, third *network) {
			n.cut(origin, n, memnet.Reset)
			n.drop(origin, n, third)
		}, true},
		"its origin loses its disks": {func(origin, _, _ *network) {
			origin.loseEveryDisk()
			origin.await(time.Minute, func() error { return origin.api().AcceptLoss(origin.Context()) })
		}, true},
		"the kind is restricted": {func(origin, _, _ *network) { origin.share("road", "nobody") }, false},
	} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.lingering(10 * time.Minute)
				n, origin, third := w.triangle()
				said := map[string]string{"road/1": "closed", "road/2": "restricted", "road/3": "open"}
				for thing := range said {
					n.save(n.report("crew", 3, thing, "open"))
				}
				w.await(time.Minute, n.imported(origin, time.Time{}))
				w.await(time.Minute, third.imported(n, n.now()))
				w.cutRow([]*network{origin, n, third, origin}, memnet.Reset)
				w.leap(time.Hour)
				for thing, value := range said {
					origin.save(origin.report("crew", 3, thing, value))
				}
				time.Sleep(10 * time.Second)
				w.cut(origin, n, memnet.Whole)
				w.await(time.Minute, n.reflects(origin, origin.now()))

				c.befall(origin, n, third)
				warned := func(n *network) error {
					if closed, limited, open := n.fact("road/1"), n.fact("road/2"), n.fact("road/3"); !closed.Hazard || limited.Value.Text != "restricted" || open.Rank > 0 {
						return fmt.Errorf("%s says: %s %s %s", n.name, closed.Sentence, limited.Sentence, open.Sentence)
					}
					return nil
				}
				w.await(2*time.Minute, func() error {
					if w.must(warned(n)); n.status().Imports[origin.name].Summary {
						return errors.New("the summary stands")
					}
					return nil
				})
				n.halt()
				n.start()
				time.Sleep(10 * time.Second)
				w.must(warned(n))
				if f := n.fact("road/1"); f.Rank == 0 || len(f.Inputs) != 2 || f.Inputs[0].Source != "summary:"+origin.name && f.Inputs[1].Source != "summary:"+origin.name {
					w.Errorf("the closure has rank %d, and rests on %+v", f.Rank, f.Inputs)
				}

				w.cut(n, third, memnet.Whole)
				w.await(15*time.Minute, third.imported(n, n.now()))
				if err := warned(third); (err == nil) != c.crosses {
					w.Errorf("at the third member: %v", err)
				}
				_, err := n.officer().Rule(w.Context(), client.Decision{Thing: "road/1", Attribute: "status", Value: new(client.Text("open")), Reason: "inspected", Seen: n.fact("road/1").InputsDigest})
				if w.must(err); n.fact("road/1").Rank > 0 {
					w.Errorf("after a ruling: %s", n.fact("road/1").Sentence)
				}
			})
		})
	}
}

func TestABackupHasTheClosuresOfASummary(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(func(origin, n *network) {
			n.save(n.report("crew", 3, "bridge/1", "open"))
			origin.save(origin.report("crew", 3, "bridge/1", "closed"))
		})
		file := n.backup()
		w.cut(origin, n, memnet.Reset)
		n.loseEveryDisk()
		if n.restore(file); !n.fact("bridge/1").Hazard {
			w.Errorf("after the restore: %s", n.fact("bridge/1").Sentence)
		}
		w.cut(origin, n, memnet.Whole)
		n.merges(origin, 15*time.Minute)
		w.must(n.holds(counts{n.name: 1, origin.name: 1})())
	})
}
