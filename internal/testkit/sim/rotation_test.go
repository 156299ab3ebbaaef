package sim

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/sharing"
)

// One store's folder has a rotation that does not know another store's key, and its disk is wiped again and again among other faults.
// The stores also countersign sharing rules. Every promise must hold, and in the end nobody may have the rotation.
func TestARotationFromBehindUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		r := w.random
		w.build(oneOf(r, pair, chain), oneOf(r, small, shape{4, 3, 2}, shape{5, 5, 1}))
		n := w.networks[0]
		_, rotation := n.operator.State.Rotate(n.operator.Root)
		folder := append(n.operator.State.Documents(), rotation)

		rekeyed := n.stores[(slices.Index(n.stores, n.victim)+1)%len(n.stores)]
		w.must(n.operator.Rekey(rekeyed.name))
		n.publish()
		rekeyed.stop(false)
		w.mu.Lock()
		rekeyed.identity, rekeyed.documents, n.victim.documents = n.operator.Nodes[rekeyed.name].Identity, n.operator.State.Documents(), folder
		w.mu.Unlock()
		rekeyed.start()
		w.must(w.await(time.Minute, n.ready))

		wipe := faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == "wipe" })]
		var rules *sharing.Rules
		stop := w.load()
		for step := 0; step < 9 && !w.t.Failed(); step++ {
			w.sleep(between(r, 0, 3*time.Second))
			if step%3 > 0 {
				w.inflict(oneOf(r, faults...), n, between(r, 0, 5*time.Second))
				continue
			}
			rule := rules.Next(n.name, "vault", r.IntN(2) == 0, nil)
			rules = rules.Supposing(n.name, rule)
			_ = n.operatorClient().Publish(w.ctx, metadata.NewShareRule(n.operator.Root, rule)) // it may reach only a minority
			w.inflict(wipe, n, between(r, 0, 2*time.Second))
		}
		stop()
		w.converge()
		for _, each := range w.networks {
			for _, m := range each.machines() {
				if running := m.running(); running != nil && running.Board.State().Has(rotation.ID()) {
					w.history.broke("P5", "%s obeys a rotation that shuts %s out", m.name, rekeyed.name)
				}
			}
		}
	})
}
