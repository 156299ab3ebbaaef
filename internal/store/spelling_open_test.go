package store_test

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

// 0.1.0 saved a location as it was spelt.
func TestARetryOfAReportThatWasSavedAsSpeltKeepsItsID(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		crew := n.client(n.enrol(n.source("crew")), n.stores[0])
		old := n.report("crew", 2, thing, "closed")
		old.Confidence, old.Extra = 100, &record.Extra{Location: `{"type":"Point","coordinates":[10.50,60.0]}`}
		n.save(old)
		retry := func(location string) client.ID {
			receipt, err := crew.Report(w.Context(), &client.Batch{Header: client.Header{Boot: old.Teller.Boot}, Observations: []client.Observation{
				{Seq: old.Seq, Thing: thing, Attribute: "status", Value: client.Text("closed"), Confidence: 100, Location: []byte(location)},
			}})
			w.must(err)
			return receipt.Results[0].ID
		}
		if id := retry(old.Extra.Location); id != old.ID() {
			w.Errorf("in the same spelling it gets the id %v, and had %v", id, old.ID())
		}
		id := retry(`{"type":"Point","coordinates":[10.5,60]}`)
		knownissue.Shows(w.T, "respelt-retry-gets-a-second-id", id != old.ID(), "in another spelling it gets the id %v, and had %v", id, old.ID())
	})
}
