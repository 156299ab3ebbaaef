package store_test

import (
	"log/slog"
	"reflect"
	"strings"
	"testing"
	"time"

	"entente/internal/found"
	"entente/internal/memdisk"
	"entente/internal/memnet"
	"entente/internal/node"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/trust"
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
	n.must(n.operator.Move(found.Spec{Name: m.name, Role: trust.RoleStore, Address: to + ":1", URL: "https://" + to + ":2"}))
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
