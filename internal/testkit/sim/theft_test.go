package sim

import (
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

// A stolen key of b's signs two histories. b retires it in a cut, beside another fault. Only the all-clears that b reports afterwards count.
func TestAForkerReportsAgainAfterATheft(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		w.things = append(w.things, "bridge/before", "bridge/after")
		b.devices[0].say(status("bridge/before", "open"))
		thief, err := b.operator.Root.Certify("spare", trust.RoleStore)
		w.must(err)
		w.must(b.operator.Add(thief.Proof.Documents...))
		b.publish()
		w.converge()
		head := func(value string) block.Head {
			r := record.Record{Thing: "bridge/before", Attribute: "status", Teller: record.Intern(b.name, "crew", "b", "", ""), Value: record.TextValue(value)}
			span := frontier.Span{Log: frontier.Log{Origin: b.name, Life: 10, Lane: frontier.Bulk}, Range: frontier.Range{To: 1}}
			return block.Head{Span: span, Seal: block.Sort(span, []record.Record{r}).Sign(thief)}
		}
		w.must(a.operator.Add(metadata.NewFork(a.stores[0].identity, head("open"), head("closed"))))
		a.publish()
		w.sleep(recovery)

		w.cutLinks(memnet.Reset)
		w.must(b.operator.Add(b.operator.State.Retire(b.operator.Root, thief.PublicKey(), true)))
		b.publish()
		b.suffer(oneOf(w.random, "kill", "site power cut", "isolate", "pause"), 3*time.Second)
		w.sleep(recovery)
		b.devices[0].say(status("bridge/after", "open"))
		w.cutLinks(memnet.Whole)
		w.converge()
		for _, n := range w.networks {
			if before, after := n.fact("bridge/before", "status"), n.fact("bridge/after", "status"); before.Status != "unknown" || after.Status != "settled" || after.Rank > 0 {
				w.history.broke("P6", "%s says %q of the earlier all-clear, and %q of the later", n.name, before.Sentence, after.Sentence)
			}
		}
	})
}
