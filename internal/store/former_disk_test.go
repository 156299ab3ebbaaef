package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

// A wayToMove is one of a store beside dead ones.
type wayToMove struct{ keepsDisk, syncsFolder, saysEmpty bool }

func inEachMove(t *testing.T, story func(*world, wayToMove)) {
	t.Parallel()
	for name, move := range map[string]wayToMove{"with its disk": {keepsDisk: true}, "empty after a sync": {syncsFolder: true}, "empty": {saysEmpty: true}, "empty, unsaid": {}} {
		t.Run(name, func(t *testing.T) { inWorld(t, func(w *world) { story(w, move) }) })
	}
}

func (move wayToMove) begin(n *network, i int) {
	if move.syncsFolder {
		n.must(n.operator.Add(n.state().Documents()...))
	}
	left := n.stores[i]
	if n.signMoveSaying(i, move.saysEmpty); move.keepsDisk {
		n.stores[i].disk.Restore(left.disk.Copy())
	}
	n.launch(n.stores[i], n.operator.State.Documents())
}

// finish checks that the move ends by itself with no loss. One that no store can tell from loseAMovedDisk needs the operator's word.
func (move wayToMove) finish(n *network, id placement.ID, reports int64) {
	n.Helper()
	knowable := move.keepsDisk || move.syncsFolder || move.saysEmpty
	if !knowable {
		n.finishesOnlyOnAcceptance(id)
		knownissue.Shows(n, "unsaid-empty-move-waits", len(n.state().Losses()) > 0, "the losses are %v", n.state().Losses())
	}
	n.await(time.Minute, n.settledOn(id))
	n.await(time.Minute, n.allReady)
	n.must(n.holds(counts{n.name: reports})())
	if losses := n.state().Losses(); knowable && len(losses) > 0 || n.state().Moves() != 1 {
		n.Errorf("after %d moves, the losses are %v", n.state().Moves(), losses)
	}
}

// finishesOnlyOnAcceptance checks that a network pages and gives no default read, and that it settles a map once its operator accepts the loss.
func (n *network) finishesOnlyOnAcceptance(id placement.ID) {
	n.Helper()
	n.waitsForTheSilent()
	n.must(n.api().AcceptLoss(n.Context()))
	n.await(time.Minute, n.settledOn(id))
	n.await(time.Minute, n.allReady)
	n.answersAfterLoss(metadata.Accepted)
}

func (n *network) waitsForTheSilent() {
	n.Helper()
	time.Sleep(15 * time.Second)
	if s, err := n.api().Status(n.Context()); err == nil {
		n.Fatalf("a default read counts %v", s.Observations)
	}
	if !slices.ContainsFunc(n.stores, func(m *machine) bool { return strings.Contains(m.Store.Majorities.Alarms()[n.name], "accept-loss") }) {
		n.Error("no page names the way out")
	}
	if losses := n.state().Losses(); len(losses) > 0 {
		n.Errorf("the losses are %v, though nobody has given up", losses)
	}
}

// loseAMovedDisk moves a store with its disk, and has it save 50 reports with a second. Its old machine and the two stores that
// missed the move repair that second away. Then it falls silent, the moved store loses its disk, and the two hear of the move.
func loseAMovedDisk(w *world) (n *network, silent *machine, repaired placement.ID) {
	n = w.found("norvale", 4)
	w.boot()
	n.gateway.stop()
	n.halt()
	old, known := n.site(), n.operator.State.Documents()
	left, silent, unaware := n.stores[0], n.stores[1], n.stores[2:]
	old.stores, n.stores = append([]*machine{left}, unaware...), []*machine{left, silent}
	n.signMove(0)
	n.stores[0].disk.Restore(left.disk.Copy())
	for _, m := range n.stores {
		n.launch(m, n.operator.State.Documents())
	}
	w.await(time.Minute, n.allReady)
	n.saveOn(50, left.name, silent.name)

	n.cutFrom(memnet.Reset, old.stores...)
	old.comeBack(known)
	old.repairAway(silent)
	repaired = old.state().Map(n.name).ID
	left.stop()
	silent.stop()
	n.restart(n.stores[0], emptied)
	n.cutFrom(memnet.Whole, unaware...)
	n.stores = append(unaware, n.stores[0])
	time.Sleep(5 * time.Second)
	n.neverCountsFewerThan(50)
	return n, silent, repaired
}

func TestAMovedStoreThatLosesItsDiskBesideASilentOneHidesNoReport(t *testing.T) {
	inWorld(t, func(w *world) {
		n, silent, repaired := loseAMovedDisk(w)
		n.waitsForTheSilent()
		n.launch(silent, n.operator.State.Documents())
		n.stores = append(n.stores, silent)
		n.neverCountsFewerThan(50)
		w.await(time.Minute, n.settledOn(repaired))
		n.isWhole(50)
	})
}

func TestAnOperatorCanGiveUpTheSilentStoreBesideALostMovedOne(t *testing.T) {
	inWorld(t, func(w *world) {
		n, silent, repaired := loseAMovedDisk(w)
		n.finishesOnlyOnAcceptance(repaired)
		n.populate(20)
		n.launch(silent, n.operator.State.Documents())
		defer silent.stop()
		n.neverCountsFewerThan(20)
		w.await(time.Minute, n.holds(counts{n.name: 70}))
	})
}

// saveOn saves closures in the partitions that two stores share.
func (n *network) saveOn(count int, a, b string) {
	var records []record.Record
	for i, m := 0, n.state().Map(n.name); len(records) < count; i++ {
		thing := fmt.Sprint("ford/", i)
		if p := record.PartitionOf(thing); m.Holds(a, p) && m.Holds(b, p) {
			records = append(records, n.report("crew", 2, thing, "closed"))
		}
	}
	n.save(records...)
}
