package verdict_test

import (
	"testing"

	"entente/internal/record"
	"entente/internal/testkit/knownissue"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

func TestThePublicGainsNoWeightByInventingABulletin(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	r := untimed(1, "open", 1)
	r.Teller = record.Intern("norvale", "passer-by", "b", "test", treaty.ExampleLevel("norvale", 0))
	own := decide(new(verdict.Judge), policy, []record.Record{r}).Inputs[0].Weight
	r.Extra = &record.Extra{Bulletin: "urn:bulletin:county:invented"}
	lent := decide(new(verdict.Judge), policy, []record.Record{r}).Inputs[0].Weight
	knownissue.Shows(t, "bulletins-are-unchecked", lent > own, "its word weighs %v, and as a bulletin %v", own, lent)
}
