package store_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
)

func TestAWarningThatNamesAReportIsHeldOnlyUntilTheMajorityIsConfirmed(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		crew, desk := n.enrol(n.source("crew")), n.enrol(n.source("desk"))
		save := func(token string, o client.Observation) {
			o.Attribute, o.Value = "status", client.Text("closed")
			receipt, err := n.client(token, n.stores[0]).Report(w.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{o}})
			if w.must(err); !receipt.Results[0].Saved() {
				w.Fatal(receipt.Results[0].Error)
			}
		}
		original := func(seq uint64) *client.Reference {
			return &client.Reference{Network: n.name, Source: "crew", Boot: "b", Seq: seq}
		}
		cites, err := json.Marshal([]*client.Reference{original(1)})
		w.must(err)
		time.Sleep(3 * time.Second)
		save(crew, client.Observation{Seq: 1, Thing: "road/1"})
		save(crew, client.Observation{Seq: 2, Thing: "road/2", HomeOnly: true})
		n.stores[2].stop()
		n.restart(n.stores[1], asItIs)
		time.Sleep(80 * time.Second)
		later := []client.Observation{{Cites: cites}, {Repeats: original(1)}, {Repeats: original(7)}, {Repeats: original(2)}}
		for i, o := range later {
			o.Seq, o.Thing = uint64(i+1), fmt.Sprint("bridge/", i)
			save(desk, o)
		}
		check := func(shared int) {
			for i := range later {
				crosses := false
				w.must(n.api().Observations(w.Context(), func(r *client.Saved) error {
					crosses = crosses || !r.HomeOnly
					return nil
				}, client.About(fmt.Sprint("bridge/", i))))
				if crosses != (i < shared) {
					w.Errorf("closure %d crosses: %t", i, crosses)
				}
			}
		}
		time.Sleep(time.Minute)
		check(0)
		n.restart(n.stores[2], asItIs)
		time.Sleep(70 * time.Second)
		check(3)
	})
}
