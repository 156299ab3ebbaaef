package store_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// lastMerge waits for a merge that has ended after some time, and returns it with each thing's change.
func (n *network) lastMerge(after time.Time) (last answer.Merge, changes map[string]string) {
	n.Helper()
	n.await(time.Minute, func() error {
		page, err := n.api().Merges(n.Context())
		if err != nil || len(page.Merges) == 0 || page.Merges[0].Ended == nil || page.Merges[0].Ended.Before(after) {
			return fmt.Errorf("the merges are %+v, %w", page, err)
		}
		last = page.Merges[0]
		return nil
	})
	page, err := n.api().MergeChanges(n.Context(), last.ID, nil)
	n.must(err)
	changes = map[string]string{}
	for _, f := range page.Facts {
		changes[f.Thing] = f.Change
	}
	return last, changes
}

func TestABacklogThatComesBeforeTheFirstCheckpointIsAMerge(t *testing.T) {
	for _, cutFor := range []time.Duration{0, 300 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second} {
		t.Run(cutFor.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				b, a := w.found("tessaly", 1), w.found("norvale", 1)
				w.link(a, b)
				w.must(admin.Agree(nil, b.operator, a.operator))
				b.start()
				b.save(b.report("crew", 2, thing, "closed"))
				w.must(b.stores[0].Store.Revoke(w.Context(), "rogue", true, true))
				if cutFor > 0 {
					w.cut(a, b, memnet.Reset)
				}
				a.start()
				time.Sleep(cutFor)
				w.cut(a, b, memnet.Whole)
				if m, changes := a.lastMerge(time.Time{}); m.Records != 1 || changes[thing] != answer.ChangeHazardBegan {
					w.Errorf("the merge %+v changed %v", m, changes)
				}
			})
		})
	}
}

// The closure comes just before the power goes, and has no checkpoint. The partner lifts it meanwhile.
func TestWhatCameWhileAllStoresWereDownIsAMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, thing, "closed"))
		a.haltOnceItHolds(b)
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, thing, "open"))
		down := b.now()
		a.start()
		if m, changes := a.lastMerge(down); m.Records != 1 || changes[thing] != answer.ChangeCleared {
			w.Errorf("the merge %+v changed %v", m, changes)
		}
	})
}

// haltOnceItHolds cuts the power as soon as a report of some origin is shown.
func (n *network) haltOnceItHolds(origin *network) {
	for start := time.Now(); n.status().Observations[origin.name] == 0 && time.Since(start) < time.Minute; {
		time.Sleep(time.Millisecond)
	}
	n.halt()
}
