package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAnUnknownCallerCannotBorrowAnIssuersWeight(t *testing.T) {
	terms := exampleTreaty(t, `"urn:bulletin:"`+"\nclass = \"routine\"", `"urn:bulletin:"`+"\nclass = \"authoritative\"")
	p := verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: stormOrder()})
	weight := func(extra *record.Extra) int64 {
		return decide(new(verdict.Judge), p, []record.Record{timed("caller", 0, "closed", 1, extra)}).Inputs[0].Weight
	}
	own, lent := weight(nil), weight(&record.Extra{Bulletin: "urn:bulletin:roads:17"})
	knownissue.Limit(t, "anyone-borrows-an-issuers-weight", lent > own, "its closure weighs %d, and as a bulletin %d", own, lent)
}
