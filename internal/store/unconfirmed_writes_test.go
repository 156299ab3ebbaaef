package store_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
)

func TestNothingGivesAwayASecretThatOnlyAnAbsentStoreHolds(t *testing.T) {
	for _, secret := range []bool{true, false} {
		t.Run(fmt.Sprint("secret ", secret), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				old, behind, absent := n.stores[0], n.stores[1], n.stores[2]
				crew, desk := n.enrol(n.source("crew")), n.enrol(n.source("desk"))
				send := func(token string, o client.Observation) client.Result {
					o.Attribute = "status"
					receipt, err := n.client(token, old).Report(w.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{o}})
					if err != nil {
						return client.Result{Error: err.Error(), Retry: true}
					}
					return receipt.Results[0]
				}
				open, closed := client.Text("open"), client.Text("closed")
				original := func(seq uint64) *client.Reference {
					return &client.Reference{Network: n.name, Source: "crew", Boot: "b", Seq: seq}
				}
				later := []struct {
					token string
					warns bool
					client.Observation
				}{
					{desk, false, client.Observation{Seq: 1, Thing: "refuge/1", Value: open, Repeats: original(1)}},
					{desk, true, client.Observation{Seq: 2, Thing: "refuge/2", Value: closed, Repeats: original(2)}},
					{desk, false, client.Observation{Seq: 3, Thing: "refuge/3", Value: open, Bulletin: "notice 3"}},
					{desk, true, client.Observation{Seq: 4, Thing: "refuge/4", Value: closed, Bulletin: "notice 4"}},
					{crew, false, client.Observation{Seq: 15, Thing: "refuge/5", Withdrawn: true}},
				}
				time.Sleep(3 * time.Second)
				behind.stop()
				image := old.disk.Copy()
				for i, o := range later {
					if r := send(crew, client.Observation{Seq: uint64(i + 1), Thing: o.Thing, Value: closed, Bulletin: o.Bulletin, HomeOnly: secret}); !r.Saved() {
						w.Fatal(r.Error)
					}
				}
				absent.stop()
				n.restart(old, backTo(image))
				n.restart(behind, asItIs)
				for _, lasted := range []bool{false, true} {
					for _, o := range later {
						if r, held := send(o.token, o.Observation), lasted && o.warns; r.Saved() != held || r.Retry == held {
							w.Errorf("the report on %s gets %+v", o.Thing, r)
						}
					}
					time.Sleep(70 * time.Second)
				}
				n.restart(absent, asItIs)
				time.Sleep(5 * time.Second)
				for _, o := range later {
					if o.warns {
						continue
					}
					if r := send(o.token, o.Observation); !r.Saved() {
						w.Errorf("the retry on %s gets %+v", o.Thing, r)
					}
				}
				time.Sleep(time.Minute)
				for _, o := range later {
					crosses := false
					w.must(n.api().Observations(w.Context(), func(r *client.Saved) error {
						crosses = crosses || !r.HomeOnly && r.Seq == o.Seq && (r.Source == "desk" || o.Withdrawn)
						return nil
					}, client.About(o.Thing)))
					if crosses == secret {
						w.Errorf("the report on %s crosses: %t", o.Thing, crosses)
					}
				}
			})
		})
	}
}
