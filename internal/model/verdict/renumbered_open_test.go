package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
)

// A device's "open", number 900, is held up on its way. It restarts under the same boot name and token, and says "closed" as number 1,
// which arrives first. Those are also the records of a closure and its reopening.
func TestAClosureThatOvertakesAnAllClearFromBeforeItsDevicesRestart(t *testing.T) {
	t.Parallel()
	open, closed := openRoad("sensor", 900, record.Stamp{Era: datedEra, Earliest: 4, Latest: 24}), openRoad("sensor", 1, record.Stamp{Era: datedEra, Earliest: 4, Latest: 20})
	closed.Value = record.TextValue("closed")
	v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)}), []record.Record{open, closed})
	knownissue.Limit(t, "renumbered-closure-is-dropped", !v.Hazard && v.Rank == 0, "the road is %s, in no queue", gist(v))
}
