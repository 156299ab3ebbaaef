package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// rehearse is the flag of that name.
func (n *network) rehearse() { n.must(n.operator.Add(n.operator.State.NewRehearsal(n.operator.Root))) }

// rebuild moves the first stores, with no flag, to machines with empty disks.
func (n *network) rebuild(count int) {
	old := n.site()
	for _, m := range old.stores[:count] {
		m.stop()
		n.must(n.operator.Move(admin.Spec{Name: m.name, Role: trust.RoleStore, Address: "new-" + m.name + ":1", URL: "https://new-" + m.name + ":2"}))
	}
	for i, m := range old.stores[:count] {
		n.stores[i] = &machine{name: "new-" + m.name, disk: emptyDisk(i)}
		n.operator.Nodes[n.stores[i].name] = n.operator.Nodes[m.name]
		n.launch(n.stores[i], n.operator.State.Documents())
	}
}

func TestARebuiltSiteConfirmsNothingUntilItIsToldWhatItIs(t *testing.T) {
	ways := map[string]func(*network){
		"all moved":  func(n *network) { n.rebuild(3) },
		"most moved": func(n *network) { n.rebuild(2) },
		"replaced":   func(n *network) { n.replaceSite(); n.startOn(emptyDisk); n.must(n.api().AcceptLoss(n.Context())) },
	}
	words := map[string]func(*network){"takeover": (*network).takeOver, "rehearsal": func(n *network) { n.rehearse(); n.sync() }}
	for way, rebuild := range ways {
		for word, tell := range words {
			t.Run(way+", "+word, func(t *testing.T) {
				inWorld(t, func(w *world) {
					n := w.found("norvale", 3)
					w.boot()
					n.populate(5)
					file, closure := n.backup(), n.report("crew", 3, "bridge/1", "closed")
					rebuild(n)
					time.Sleep(15 * time.Second)
					readdressed, err := archive.Readdress(bytes.NewReader(file), w.keyring(), n.operator.State.Recipients(n.name))
					w.must(err)
					file, err = io.ReadAll(readdressed)
					w.must(err)
					for _, step := range []func(){func() {}, n.sync, func() { n.restore(file) }, func() { n.restart(n.stores[0], asItIs) }} {
						step()
						time.Sleep(5 * time.Second)
						_, read := n.api().Fact(w.Context(), "bridge/1", "status")
						if n.stores[0].Store.Save(w.Context(), []record.Record{closure}) == nil || !strings.Contains(fmt.Sprint(read), "--take-over") {
							w.Fatalf("it confirms a report, or a read gives %v", read)
						}
						w.must(n.alarmed("--take-over")())
					}
					tell(n)
					n.save(closure)
					w.must(errors.Join(n.holds(counts{n.name: 6})(), n.raised("data_lost", false)()))
				})
			})
		}
	}
}

func TestALossLongAfterAMoveWithTheDisksNeedsNoTakeover(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.moveDisks(3)
		n.populate(5)
		time.Sleep(10 * time.Second)
		n.sync()
		n.loseEveryDisk()
		n.claim()
		n.populate(5)
	})
}

func TestWipedMachinesWithOldFoldersConfirmNothingWithinTheNetworksReach(t *testing.T) {
	for way, leave := range map[string]func(n, old *network){
		"moved": func(n, _ *network) { n.moveDisks(3) },
		"replaced": func(n, old *network) {
			for _, m := range n.add(3, old.stores[0].name, old.stores[1].name, old.stores[2].name) {
				n.install(m)
			}
			n.stores = n.stores[3:]
			n.settle(2)
			time.Sleep(30 * time.Second)
		},
	} {
		t.Run(way, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				old, known, closure := n.site(), n.operator.State.Documents(), n.report("crew", 3, "bridge/1", "closed")
				leave(n, old)
				n.gateway.stop() // which would tell them
				for i, m := range old.stores {
					m.stop()
					m.disk = emptyDisk(i)
				}
				for _, m := range old.stores {
					old.launch(m, known)
					defer m.stop()
				}
				for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) {
					if old.stores[0].Store.Save(w.Context(), []record.Record{closure}) == nil {
						w.must(n.holds(counts{n.name: 1})()) // it may have passed the report on
					}
				}
				if losses := append(old.state().Losses(), n.state().Losses()...); len(losses) > 0 {
					w.Errorf("these losses are declared: %+v", losses)
				}
			})
		})
	}
}

func TestACutDoesNotEndTheHoldOnASecondSite(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.pair(1)
		w.await(time.Minute, n.imported(origin, time.Time{}))
		second := origin.secondSite()
		defer second.halt()
		time.Sleep(30 * time.Second)
		mark := origin.now()
		w.cut(origin, n, memnet.Reset)
		w.cut(second, n, memnet.Reset)
		time.Sleep(3 * time.Minute)
		n.halt()
		n.start()
		time.Sleep(3 * time.Minute)
		if n.carryIn(origin.carryOut(n, true)); n.imported(origin, mark)() == nil {
			w.Fatal("a drive has moved the import point")
		}
		w.must(n.raised("network_copied", true)())
		origin.takeOver()
		file := origin.carryOut(n, true)
		n.carryIn(file)
		time.Sleep(90 * time.Second)
		n.carryIn(file)
		w.must(n.imported(origin, mark)())
	})
}

func TestACopyWithDisksDismissesNoStoreOfTheRealNetwork(t *testing.T) {
	inWorld(t, func(w *world) {
		clone := w.found("norvale", 3)
		w.boot()
		clone.populate(5)
		n, known := clone.site(), clone.operator.State.Documents()
		clone.moveDisks(3)
		clone.gateway.stop() // which would tell them
		defer n.comeBack(known)()
		n.stores[0].stop()
		n.stores[0].disk = emptyDisk(0)
		n.launch(n.stores[0], known)
		time.Sleep(time.Minute)
		if n.populate(5); n.state().Moves() > 0 {
			w.Error("the real network has heard that it was moved")
		}
	})
}

func TestWipedMachinesOutOfReachConfirmNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known, closure := n.site(), n.operator.State.Documents(), n.report("crew", 3, "bridge/1", "closed")
		n.moveDisks(3)
		n.gateway.stop()
		n.reachOf(old, memnet.Reset)
		for i, m := range old.stores {
			m.disk = emptyDisk(i)
		}
		defer old.comeBack(known)()
		time.Sleep(time.Minute)
		refused := old.stores[0].Store.Save(w.Context(), []record.Record{closure})
		if !errors.Is(errors.Join(refused...), rpc.ErrUnavailable) {
			w.Errorf("saving gives %v", refused)
		}
	})
}
