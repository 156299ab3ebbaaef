package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/testkit/memnet"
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

// The first network gives its vaults only to the second of three. The last network must get every other report, and no vault's,
// whether that was saved before the rule or after it, and whichever member might pass it on.
func TestAWithheldKindUnderFaults(t *testing.T) {
	eachSeed(t, "1-3", func(w *world) {
		r := w.random
		w.build(oneOf(r, pair, ring, chain), small)
		origin, excluded := w.networks[0], w.networks[len(w.networks)-1]
		things := slices.Clone(w.things)
		for i := range w.things {
			things = append(things, fmt.Sprintf("%s/%d", oneOf(r, "vault", "Vault"), i))
		}
		d := origin.enrol(true)
		w.cutLinks(memnet.Reset)
		d.inventOn(things, 60)
		w.must(w.await(time.Minute, d.flush))
		entrusted := names[:len(w.networks)-1]
		for _, n := range w.networks[:len(entrusted)] {
			with := slices.DeleteFunc(slices.Clone(entrusted), func(name string) bool { return name == n.name })
			rule := metadata.NewShareRule(n.operator.Root, (*sharing.Rules)(nil).Next(n.name, "vault", false, with))
			w.must(w.await(time.Minute, func() error { return n.operatorClient().Publish(w.ctx, rule) }))
		}
		w.cutLinks(memnet.Whole)
		for range 12 {
			w.inflict(oneOf(r, faults...), origin, between(r, 0, oneOf(r, time.Second, 8*time.Second)))
			d.inventOn(things, 10)
			_ = d.flush() // what fails stays in the outbox
			w.sleep(between(r, 0, 3*time.Second))
		}
		w.faults.Wait()
		w.must(w.await(time.Minute, d.flush))
		for _, n := range w.networks[1:] {
			owed := func(thing string) bool { return n != excluded || !strings.HasPrefix(strings.ToLower(thing), "vault/") }
			if err := w.await(promised, func() error { return n.holdsOnly(owed) }); err != nil {
				w.history.broke("P2", "%v", err)
			}
		}
	})
}

// holdsOnly says which shareable report on some things a network lacks. Any report that it has on another breaks a promise.
func (n *network) holdsOnly(owed func(thing string) bool) error {
	h := n.w.history
	for _, m := range n.allStores() {
		held := map[client.ID]bool{}
		if err := n.reader(m).Observations(n.w.ctx, func(o *client.Saved) error {
			if held[o.ID] = true; !owed(o.Thing) {
				h.broke("P2", "%s has a report on %q, which is withheld from it", m.name, o.Thing)
			}
			return nil
		}); err != nil {
			return err
		}
		h.mu.Lock()
		i := slices.IndexFunc(h.reports, func(r *report) bool { return owed(r.Thing) && !r.HomeOnly && !h.mayBeRecalled(r) && !held[r.id] })
		h.mu.Unlock()
		if i >= 0 {
			return fmt.Errorf("%s lacks %v", m.name, h.reports[i].key)
		}
	}
	return nil
}
