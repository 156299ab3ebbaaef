package sim

import (
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/sharing"
)

// Nobody reports on the kinds of these rules, so every promise holds as it stands. But each new rule makes all the logs so far
// mixed, so that reports cross only as copies, made under the faults.
func TestSharingRulesUnderFaults(t *testing.T) {
	eachSeed(t, "2-3", func(w *world) {
		var rules *sharing.Rules
		anyStoryWith(w, func(n *network) {
			if w.random.IntN(3) == 0 {
				rule := rules.Next(n.name, oneOf(w.random, "vault", "armoury", "bunker"), w.random.IntN(3) == 0, nil)
				rules = rules.Supposing(n.name, rule)
				w.note("share", "network", n.name, "kind", rule.Kind, "all", rule.All)
				_ = n.operatorClient().Publish(w.ctx, metadata.NewShareRule(n.operator.Root, rule)) // it may reach only a minority
			}
		})
	})
}
