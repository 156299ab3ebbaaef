package ingest_test

import (
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAWithdrawalOfAHomeOnlyReportUnderAnAgreedIDStaysAtHome(t *testing.T) {
	withNetwork(t, func(n *network) {
		chief := n.report("chief", 4, "", "")
		for _, statement := range sameas.Records([2]string{"road/a", "road/b"}, "same", 2, 0, chief.Teller) {
			statement.Stamp = chief.Stamp
			n.save(statement)
		}
		secret, withdrawal := n.report("crew", 2, "road/a", "closed"), n.report("crew", 2, "road/b", "")
		secret.HomeOnly, withdrawal.Value = true, record.Value{Kind: record.Withdrawn}
		n.write(0, secret)
		n.write(0, withdrawal)
		crosses := slices.ContainsFunc(n.abroad("road/b"), func(r record.Record) bool { return r.Attribute == "status" })
		knownissue.Shows(t, "withdrawal-under-a-linked-id-crosses", crosses, "it crosses: %t", crosses)
	})
}
