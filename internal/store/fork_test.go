package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func TestTwoHistoriesInBlocksThatOnlyOverlap(t *testing.T) {
	inWorld(t, func(w *world) {
		victim, m := w.withMock()
		a, b, c, d := m.report("a", 2, thing, "closed"), m.report("b", 2, thing, "closed"), m.report("c", 2, thing, "closed"), m.report("d", 2, thing, "closed")
		m.push(m.seal(1, 0, a, b))
		w.await(time.Minute, victim.holds(counts{m.name: 2}))
		m.offer(nil, m.seal(1, 1, b, c))
		w.await(time.Minute, victim.holds(counts{m.name: 3}))
		if victim.alarmed("two histories")() == nil {
			w.Error("an honest overlap was taken for a fork")
		}
		m.offer(nil, m.seal(1, 2, m.report("c", 2, thing, "open"), d))
		w.await(time.Minute, victim.alarmed("two histories"))
		w.must(victim.holds(counts{m.name: 3})())
	})
}

// An importer that lacks the first history finds no fault with the second. The majority that it writes to does.
func TestAReplicaRefusesASecondHistoryFromItsImporter(t *testing.T) {
	inWorld(t, func(w *world) {
		victim, m := w.withMock()
		first := m.seal(1, 0, m.report("crew", 2, thing, "closed"))
		second := m.seal(1, 0, m.report("crew", 2, thing, "open"))
		m.push(first)
		w.await(time.Minute, victim.holds(counts{m.name: 1}))

		to := rpc.Endpoint{Transport: w.net.Start("", victim.identity().Proof.Peer()), URL: "https://" + victim.stores[1].name + ":1"}
		put := func(b block.Block) error {
			version := victim.stores[0].Board.State().Map(victim.name).ID
			_, err := store.CallPut.Call(w.Context(), to, store.NewPut(version, b))
			return err
		}
		w.must(put(first))
		if put(second) == nil {
			w.Error("the second history was acknowledged")
		}
		w.must(victim.alarmed("two histories")())
	})
}

// Neither holder can know what the other history says, so neither may show its all-clear, until the forker's operator disowns a key.
func TestNetworksThatWereGivenTwoHistoriesBelieveOnlyTheirHazards(t *testing.T) {
	for name, split := range map[string]bool{"of one span": false, "of spans that only overlap": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, forker, b := w.found("norvale", 1), w.found("tessaly", 1), w.found("aldmoor", 1)
				w.link(a, b)
				w.boot()
				w.cut(a, b, memnet.Reset)
				closed, open, depth := forker.report("crew", 2, thing, "closed"), forker.report("crew", 2, thing, "open"), forker.report("crew", 2, thing, "deep")
				depth.Attribute = "water"
				if a.plant(a.stores[0], forker.seal(1, 0, closed, depth)); split {
					b.plant(b.stores[0], forker.seal(1, 0, open))
					b.plant(b.stores[0], forker.seal(1, 1, depth))
				} else {
					b.plant(b.stores[0], forker.seal(1, 0, open, depth))
				}
				if f := b.fact(thing); f.Status != "settled" || f.Value.Text != "open" || f.Rank > 0 { // with no link to the forker, its age is unknown
					w.Fatal("the false history gives no all-clear")
				}
				w.cut(a, b, memnet.Whole)
				w.await(8*time.Minute, b.raised("partner_overdrawn", true))
				w.await(8*time.Minute, a.raised("partner_overdrawn", true))
				if ours, theirs := a.fact(thing), b.fact(thing); !ours.Hazard || theirs.Clear || theirs.Rank == 0 {
					w.Errorf("one says %q, and the other %q", ours.Sentence, theirs.Sentence)
				}
				a.publish(forker.state().Retire(forker.operator.Root, forker.identity().PublicKey(), true))
				w.await(time.Minute, b.raised("partner_overdrawn", false))
				ours, theirs := a.fact(thing), b.fact(thing)
				if !ours.Hazard || theirs.Clear || theirs.Rank == 0 {
					w.Errorf("with the key retired, one says %q, and the other %q", ours.Sentence, theirs.Sentence)
				}
				knownissue.Shows(w.T, "forks-are-kept", ours.Value != theirs.Value, "one has %v, and the other %v", ours.Value, theirs.Value)
			})
		})
	}
}

// plant has one of the network's stores take a block, as from its importer.
func (n *network) plant(m *machine, b block.Block) {
	n.Helper()
	to := rpc.Endpoint{Transport: n.net.Start("", n.identity().Proof.Peer()), URL: "https://" + m.name + ":1"}
	_, err := store.CallPut.Call(n.Context(), to, store.NewPut(m.Board.State().Map(n.name).ID, b))
	n.must(err)
}
