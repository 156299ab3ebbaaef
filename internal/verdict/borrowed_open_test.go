package verdict_test

import (
	"testing"

	"entente/internal/record"
	"entente/internal/testkit/knownissue"
	"entente/internal/verdict"
)

// No issuer signs its bulletins, so nothing tells this from a true closure that only a passer-by has heard.
func TestThePublicInventsAWarningOfAnIssuer(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	weigh := func(extra *record.Extra) int64 {
		return decide(new(verdict.Judge), policy, []record.Record{timed("passer-by", 0, "closed", 1, extra)}).Inputs[0].Weight
	}
	own, lent := weigh(nil), weigh(&record.Extra{Bulletin: "urn:bulletin:county:invented"})
	knownissue.Shows(t, "anyone-lends-weight-to-a-warning", lent > own, "its word weighs %v, and as a bulletin %v", own, lent)
}
