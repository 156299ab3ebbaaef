package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
)

// A device says "open" as number 900, restarts under the same boot name, and four seconds later says "closed" as number 1.
// Those are also the records of a closure whose request was overtaken by its reopening.
func TestAClosureJustAfterItsDeviceRestartedItsNumbering(t *testing.T) {
	t.Parallel()
	open, closed := openRoad("sensor", 900, record.Stamp{Era: datedEra, Earliest: 4, Latest: 8}), openRoad("sensor", 1, record.Stamp{Era: datedEra, Earliest: 4, Latest: 24})
	open.ObservedAt, closed.ObservedAt, closed.Value = 3e6, 2e6, record.TextValue("closed")
	v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)}), []record.Record{open, closed})
	knownissue.Shows(t, "renumbered-closure-is-dropped", !v.Hazard && v.Rank == 0, "the road is %s, in no queue", gist(v))
}
