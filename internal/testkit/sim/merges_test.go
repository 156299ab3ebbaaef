package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
)

// The first network's stores fail before, during and after each cut. The last network closes a new road in each, and one ended merge must list that.
func TestWhatACutHoldsUpIsInAMergeUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		r := w.random
		if r.IntN(3) == 0 {
			w.summariseAlways(between(r, 0, 15*time.Second))
		}
		w.build(oneOf(r, pair, pair, chain), oneOf(r, small, small, shape{5, 3, 2}))
		w.sleep(20 * time.Second) // or the merge of the first meeting would take in the cuts
		home, far := w.networks[0], w.networks[len(w.networks)-1]
		atHome := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.scope == elsewhere && f.name != "advance" })
		roads := []string{"road/cut-1", "road/cut-2", "road/cut-3"}
		w.things, w.still = slices.Concat(roads, w.things), w.still+len(roads)
		stop, d := w.load(), far.enrol(true) // which the load leaves alone
		for _, road := range roads {
			for range 2 {
				w.sleep(between(r, time.Second, 4*time.Second))
				w.inflict(oneOf(r, atHome...), home, between(r, 0, 12*time.Second))
			}
			w.cutLinks(oneOf(r, memnet.Reset, memnet.Silent))
			w.sleep(2 * time.Second) // for what is under way
			d.observe(client.Observation{Thing: road, Attribute: "status", Value: client.Text("closed")})
			w.must(w.await(time.Minute, d.flush))
			w.sleep(between(r, 12*time.Second, 15*time.Second))
			w.inflict(oneOf(r, atHome...), home, between(r, 0, 5*time.Second))
			w.sleep(between(r, 2*time.Second, 3*time.Second))
			w.cutLinks(memnet.Whole)
		}
		stop()
		w.converge()
		if err := w.await(3*time.Minute, func() error { return home.listsOnce(far.name, roads) }); err != nil {
			w.history.broke("merges", "%v", err)
		}
	})
}

// listsOnce says which of some closures is not among the changes of just one ended merge with a partner.
func (n *network) listsOnce(partner string, roads []string) error {
	api, listed := n.reader(n.allStores()...), map[string]int{}
	page, err := api.Merges(n.w.ctx)
	if err != nil {
		return err
	}
	for _, m := range page.Merges {
		if m.Ended == nil {
			return fmt.Errorf("the merge %+v goes on", m)
		} else if m.Network != partner {
			continue
		}
		changes, err := api.MergeChanges(n.w.ctx, m.ID, nil, client.Param("change", answer.ChangeHazardBegan), client.Limit(10_000))
		if err != nil {
			return err
		}
		for _, c := range changes.Facts {
			listed[c.Thing]++
		}
	}
	for _, road := range roads {
		if listed[road] != 1 {
			return fmt.Errorf("%d of the merges %+v list the closure of %s", listed[road], page.Merges, road)
		}
	}
	return nil
}
