package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/budget"
)

// A batch of several parts has secrets and their repeats in any order. Two stores of five may be down, so that some of each part fails.
func TestABatchInPartsKeepsItsSecretsAndHoldsUpNoClosure(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				const rows, secrets = 300, 40
				random, outage := rand.New(rand.NewPCG(seed, 2)), seed%2 == 1
				w.budget, _ = budget.New(256 << 20)
				n, partner := w.pair(5)
				source := n.client(n.enrol(n.source("survey")), n.stores[0])
				batch := client.Batch{Header: client.Header{Boot: "b"}}
				for seq := range uint64(rows) {
					o := client.Observation{Seq: seq, Thing: fmt.Sprint("road/", seq), Attribute: "status", Value: client.Text("closed"), Note: strings.Repeat("x", 60_000)}
					if o.HomeOnly = seq < secrets; seq >= secrets && seq < 2*secrets {
						o.Repeats = &client.Reference{Network: n.name, Source: "survey", Boot: "b", Seq: seq - secrets}
					}
					batch.Observations = append(batch.Observations, o)
				}
				random.Shuffle(rows, func(i, j int) {
					batch.Observations[i], batch.Observations[j] = batch.Observations[j], batch.Observations[i]
				})
				if outage {
					n.stores[3].stop()
					n.stores[4].stop()
					time.Sleep(10 * time.Second)
				}
				receipt, err := source.Report(w.Context(), &batch)
				w.must(err)
				layout := n.state().Map(n.name)
				for i, o := range batch.Observations {
					p := record.PartitionOf(o.Thing)
					lost := outage && layout.Holds(n.stores[3].name, p) && layout.Holds(n.stores[4].name, p)
					if result := receipt.Results[i]; result.Saved() == lost && (o.Repeats == nil || !outage) || !result.Saved() && !result.Retry {
						w.Errorf("report %d, whose partition has no majority: %t, gave %+v", o.Seq, lost, result)
					}
				}
				if outage {
					n.launch(n.stores[3], n.operator.State.Documents())
					n.launch(n.stores[4], n.operator.State.Documents())
					time.Sleep(20 * time.Second)
					receipt, err = source.Report(w.Context(), &batch)
					if w.must(err); slices.ContainsFunc(receipt.Results, func(r client.Result) bool { return !r.Saved() }) {
						w.Error("something is not saved at the second try")
					}
				}
				w.await(time.Minute, partner.imported(n, n.now()))
				w.must(partner.holds(counts{n.name: rows - 2*secrets})())
			})
		})
	}
}
