package store_test

import (
	"testing"
	"time"

	"entente/internal/block"
	"entente/internal/rpc"
	"entente/internal/store"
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
