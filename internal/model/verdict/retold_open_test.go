package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAnOldAllClearThatIsToldAfterAClosureOfItsName(t *testing.T) {
	t.Parallel()
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	v := decide(new(verdict.Judge), p, inTurn("status", record.TextValue("closed"), record.TextValue("open")))
	knownissue.Shows(t, "old-bulletin-looks-like-news", !v.Hazard && v.Rank == 0, "the bridge is %s, in no queue", gist(v))
}
