package store_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

func TestAStoreDoesNotAnswerForAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		last := n.stores[0]
		reports := []record.Record{n.report("crew", 2, "bridge/1", "closed")}
		n.populate(20)
		n.stores[2].stop()
		alias := w.net.Start(n.stores[2].name, rpc.Peer{})
		defer alias.Kill()
		alias.Serve("1", last.Home)
		time.Sleep(5 * time.Second)
		if n.alarmed("Check its disk")() == nil {
			w.Error("a store was held to what is remembered of another")
		}
		n.stores[1].stop()
		if last.Store.Save(w.Context(), reports) == nil {
			w.Error("one store of three called a report saved")
		}
		if _, err := n.api().Status(w.Context()); err == nil {
			w.Error("one store of three gave a default read")
		}
		if last.Board.Publish(w.Context(), last.Board.State().NewPause(n.operator.Root, "tessaly", true)) == nil {
			w.Error("one store of three published a document")
		}
	})
}

func TestAnotherStoresDirectoryIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.halt()
		disk := n.stores[1].disk
		before := disk.Copy()
		_, err := node.New(node.Config{Identity: n.identity(), Disk: disk.Mount(), Log: slog.New(slog.DiscardHandler)})
		if err == nil || !strings.Contains(err.Error(), "belongs to norvale-store-1") || !reflect.DeepEqual(before, disk.Copy()) {
			w.Errorf("%v, or the directory was changed", err)
		}
	})
}

// move gives a store the address of another host, and tells its peers.
func (n *network) move(m *machine, to string) {
	n.must(n.operator.Move(admin.Spec{Name: m.name, Role: trust.RoleStore, Address: to + ":1", URL: "https://" + to + ":2"}))
	n.must(n.stores[1].Board.Publish(n.Context(), n.operator.State.Documents()...))
}

func TestTheMachineThatAStoreHasLeftIsNoReplica(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, peer := n.stores[0], n.stores[1]
		reports := []record.Record{n.report("crew", 2, "bridge/1", "closed")}
		n.isolate(old, memnet.Reset)
		n.move(old, "elsewhere")
		moved := &machine{name: "elsewhere", disk: memdisk.New(2, time.Millisecond)}
		n.operator.Nodes[moved.name] = n.operator.Nodes[old.name]
		n.launch(moved, n.operator.State.Documents())
		time.Sleep(10 * time.Second)
		if !moved.Store.Ready() {
			w.Error("the store is not ready on its new machine")
		}
		moved.stop()
		n.stores[2].stop()

		n.isolate(old, memnet.Whole)
		for range 2 { // before it has heard of the move, and after
			if old.Store.Save(w.Context(), reports) == nil {
				w.Error("the old machine made a majority with one store")
			}
			time.Sleep(5 * time.Second)
		}
		if _, err := n.client(n.operator.OperatorToken(), old, peer).Status(w.Context()); err == nil || old.Store.Ready() {
			w.Error("the old machine is ready, or gave a default read")
		}
		w.must(n.alarmed("has been moved")())
	})
}

// moveWhileOff gives some stores that are switched off empty machines elsewhere, and ends the loss. It returns the documents that the old machines have.
func (n *network) moveWhileOff(old ...*machine) []trust.Document {
	before := n.operator.State.Documents()
	n.stores = slices.Clone(n.stores)
	for _, m := range old {
		m.stop()
		n.must(n.operator.Move(admin.Spec{Name: m.name, Role: trust.RoleStore, Address: "new-" + m.name + ":1", URL: "https://new-" + m.name + ":2"}))
	}
	for _, m := range old { // as after an earlier release's rebuilding, the site then waits for no flag
		n.must(n.operator.Add(n.operator.State.NewRanAt(n.operator.Nodes[m.name].Identity, "new-"+m.name+":1")))
	}
	for i, m := range old {
		n.stores[i] = &machine{name: "new-" + m.name, disk: emptyDisk(i)}
		n.operator.Nodes[n.stores[i].name] = n.operator.Nodes[m.name]
		n.launch(n.stores[i], n.operator.State.Documents())
	}
	time.Sleep(10 * time.Second)
	n.must(n.api().AcceptLoss(n.Context()))
	return before
}

func TestOldMachinesHandOverWhatTheyConfirmedBeforeTheyHeardOfTheirMove(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, third := slices.Clone(n.stores[:2]), n.stores[2]
		before := n.moveWhileOff(old...)
		site := func(cut memnet.Cut) {
			for _, m := range old {
				w.net.Cut(m.name, third.name, cut)
				w.net.Cut(m.name, n.gateway.name, cut)
			}
		}
		site(memnet.Reset)
		for _, m := range old {
			n.launch(m, before)
			defer m.stop()
		}
		time.Sleep(30 * time.Second)
		behind := &network{world: w, name: n.name, stores: old}
		behind.populate(50)
		time.Sleep(30 * time.Second)
		site(memnet.Whole)
		w.await(time.Minute, n.holds(counts{n.name: 50}))
	})
}

func TestANetworkSaysThatItsOldMachinesRun(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old := slices.Clone(n.stores)
		before := n.moveWhileOff(old...)
		for _, m := range old {
			n.launch(m, before)
			defer m.stop()
		}
		w.await(time.Minute, n.alarmed("still runs at its former address"))
		for _, m := range old {
			m.stop()
		}
		w.await(time.Minute, n.raised("store_moved", false))
	})
}

func TestAStoreGoesOnUnderAnotherNameForItsMachine(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		alias := w.net.Start("alias", rpc.Peer{})
		defer alias.Kill()
		alias.Serve("1", n.stores[0].Home)
		n.move(n.stores[0], "alias")
		time.Sleep(time.Second)
		n.stores[2].stop()
		n.populate(10)
	})
}

// moveDisks restarts the network with its first stores on other machines, which have copies of their disks.
func (n *network) moveDisks(count int) {
	n.halt()
	n.stores = slices.Clone(n.stores)
	for i, m := range n.stores[:count] {
		to := &machine{name: "new-" + m.name, disk: emptyDisk(i)}
		to.disk.Restore(m.disk.Copy())
		n.must(n.operator.Move(admin.Spec{Name: m.name, Role: trust.RoleStore, Address: to.name + ":1", URL: "https://" + to.name + ":2"}))
		n.stores[i], n.operator.Nodes[to.name] = to, n.operator.Nodes[m.name]
	}
	n.start()
}

func TestAStoreThatStayedTakesNoLossFromOldMachines(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		var many []trust.Document // so that an exchange gives before it takes, as gossip does
		for i := range 300 {
			many = append(many, metadata.NewTokenRevocation(n.operator.Root, fmt.Sprint("clerk-", i)))
		}
		n.publish(many...)
		old, known := n.site(), n.operator.State.Documents()
		old.stores = old.stores[:2]
		n.moveDisks(2)
		n.gateway.stop()
		site := func(cut memnet.Cut) {
			for _, m := range old.stores {
				w.net.Cut(m.name, n.stores[2].name, cut)
			}
		}
		site(memnet.Reset)
		defer old.comeBack(known)()
		old.publish(metadata.NewLoss(old.identity(), metadata.Loss{Disks: []string{"old"}, Documents: true, RolledBack: true}))
		time.Sleep(10 * time.Second)
		site(memnet.Whole)
		w.await(time.Minute, old.alarmed("has been moved"))
		time.Sleep(10 * time.Second)
		w.must(n.raised("data_lost", false)())
	})
}

func TestALossOfOldMachinesIsNotTheNetworks(t *testing.T) {
	for story, change := range map[string]func(*memdisk.Disk){"behind": asItIs, "emptied": emptied} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, partner := w.pair(3)
				old, known := n.site(), n.operator.State.Documents()
				n.moveDisks(3)
				for _, m := range old.stores {
					change(m.disk)
				}
				n.populate(50)
				w.await(time.Minute, partner.holds(counts{n.name: 50}))
				n.gateway.stop()
				n.reachOf(old, memnet.Reset) // or they would be dismissed before they had declared anything
				defer old.comeBack(known)()
				_, _ = old.api().CarryIn(w.Context(), bytes.NewReader(partner.carryOut(n, true))) // an open loss may refuse it
				w.await(time.Minute, old.raised("data_lost", true))

				n.reachOf(old, memnet.Whole)
				n.launch(n.gateway, known) // it has stayed, so it meets both sites
				w.await(time.Minute, old.alarmed("has been moved"))
				time.Sleep(30 * time.Second)
				w.must(n.holds(counts{n.name: 50})())
				if losses := n.state().Losses(); len(losses) > 0 {
					w.Fatalf("the network has the losses of %q", losses[0].Disks)
				}
				n.loseEveryDisk()
				w.await(time.Minute, n.raised("data_lost", true))
			})
		})
	}
}

func TestAStoreThatMovesBackToItsOldDiskIsNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.site(), n.operator.State.Documents()
		n.moveDisks(3)
		n.populate(50)
		n.gateway.stop()
		stop := old.comeBack(known)
		n.tell(old)
		time.Sleep(20 * time.Second)
		stop()

		back := old.stores[2]
		n.stores[2].stop()
		n.move(back, back.name)
		n.stores[2] = back
		n.launch(back, n.operator.State.Documents())
		time.Sleep(20 * time.Second)
		w.must(n.raised("data_lost", false)())
		w.must(n.holds(counts{n.name: 50})())
	})
}
