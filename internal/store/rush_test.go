package store

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/storage/logstore"
)

func TestOnlyBlocksThatComeMakeAMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rushes
		for name, happen := range map[string]func(){"late writes": func() { r.writes.prolong() }, "blocks that go": func() { r.bulk(logstore.SmallBlock) }} {
			r.importing(logstore.SmallBlock)
			time.Sleep(rushFades)
			if happen(); !r.merging() || r.takesBacklog() {
				t.Errorf("after %s, other work waits: %t; it is a merge: %t", name, r.merging(), r.takesBacklog())
			}
			time.Sleep(2 * rushEnds)
		}
	})
}

func TestAMergeAfterALongSpellOfWritesHasItsWholeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rushes
		for began := time.Now(); time.Since(began) < longestRush+time.Minute; time.Sleep(rushEnds / 2) {
			r.writes.prolong()
		}
		for began := time.Now(); time.Since(began) < longestRush; time.Sleep(time.Second) {
			r.writes.prolong()
			if r.importing(logstore.SmallBlock); !r.merging() || !r.takesBacklog() {
				t.Fatalf("%v into the merge, other work waits: %t; it is a merge: %t", time.Since(began), r.merging(), r.takesBacklog())
			}
		}
	})
}
