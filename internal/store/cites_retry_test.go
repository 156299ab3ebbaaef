package store_test

import (
	"fmt"
	"testing"

	"example.org/entente/client"
)

func TestARetryThatListsItsCitationsOtherwiseKeepsItsID(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		crew := n.client(n.enrol(n.source("crew")), n.stores[0])
		for i, tries := range [][2]string{{``, `[]`}, {`[ ]`, ``}, {`"log 7"`, `["log 7"]`}, {`["log 7"]`, `"log 7"`}} {
			for _, age := range []float64{0, 600} {
				var ids [2]client.ID
				o := client.Observation{Seq: 1, Thing: thing, Attribute: "status", Value: client.Text("closed"), Age: age, ObservedAt: n.now()}
				for try, cites := range tries {
					o.Cites = []byte(cites)
					receipt, err := crew.Report(w.Context(), &client.Batch{Header: client.Header{Boot: fmt.Sprint(i, age)}, Observations: []client.Observation{o}})
					w.must(err)
					ids[try] = receipt.Results[0].ID
				}
				if ids[0] != ids[1] || ids[0] == (client.ID{}) {
					w.Errorf("the tries %q, with an age of %v, got the ids %v", tries, age, ids)
				}
			}
		}
	})
}
