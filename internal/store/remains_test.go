package store_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/tool/admin"
)

// drainFromFive moves a network of five stores onto its first three, and returns its documents from before that began.
func (n *network) drainFromFive() (waiting *metadata.State) {
	n.must(n.operator.Change(admin.Change{Drain: []string{n.stores[3].name, n.stores[4].name}}))
	waiting = n.operator.State
	n.publish(waiting.Documents()...)
	n.awaitMap(2)
	n.stores[3].stop()
	n.stores[4].stop()
	n.stores = n.stores[:3]
	return waiting
}

// startOn starts every store on a disk of its own, and waits for none to be ready.
func (n *network) startOn(disk func(i int) *memdisk.Disk) {
	n.halt()
	for i, m := range n.stores {
		m.disk = disk(i)
	}
	for _, m := range append(slices.Clip(n.stores), n.gateway) {
		n.launch(m, n.operator.State.Documents())
	}
	time.Sleep(20 * time.Second)
}

func emptyDisk(int) *memdisk.Disk { return memdisk.New(2, time.Millisecond) }

func TestARestoreAfterAFinishedMoveNeedsNoDrainedStore(t *testing.T) {
	for _, story := range []string{"emptied", "begun", "rolled back", "drained again", "accepted"} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 5)
				w.boot()
				n.populate(200)
				unplanned, images := n.operator.State, n.snapshot()
				n.operator.State = n.drainFromFive()
				n.populate(100)
				file, disk, want := n.backup(), emptyDisk, int64(300)
				switch story {
				case "begun":
					w.must(n.operator.Add(metadata.NewBegun(n.identity(), n.operator.State.LatestMap().ID)))
				case "rolled back":
					disk = func(i int) *memdisk.Disk { n.stores[i].disk.Restore(images[i]); return n.stores[i].disk }
				case "drained again":
					n.operator.State = unplanned
					w.must(n.operator.Change(admin.Change{Drain: []string{"norvale-store-3"}}))
					w.must(n.operator.Change(admin.Change{Drain: []string{"norvale-store-4"}}))
				}
				n.startOn(disk)
				if story == "accepted" {
					w.must(n.api().AcceptLoss(w.Context()))
					n.answersAfterLoss(metadata.Accepted)
					want = 0
				} else {
					n.restore(file)
					n.answersAfterLoss(metadata.Restored)
				}
				n.populate(7)
				w.await(time.Minute, n.holds(counts{n.name: want + 7}))
			})
		})
	}
}

func TestARestoreOntoStoresThatAreAllNew(t *testing.T) {
	for how, want := range map[string]int64{metadata.Restored: 200, metadata.Accepted: 0} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				n.populate(200)
				file := n.backup()
				n.replaceSite()
				w.must(n.operator.TakeOver())
				n.startOn(emptyDisk)
				if _, err := n.api().Status(w.Context()); err == nil || !strings.Contains(err.Error(), "run 'entente restore'") {
					w.Errorf("a store that waits for its map answers the status with %v", err)
				}
				if how == metadata.Accepted {
					w.must(n.api().AcceptLoss(w.Context()))
				} else {
					readdressed, err := archive.Readdress(bytes.NewReader(file), w.keyring(), n.operator.State.Recipients(n.name))
					w.must(err)
					file, err = io.ReadAll(readdressed)
					w.must(err)
					n.restore(file)
				}
				n.answersAfterLoss(how)
				n.populate(7)
				w.await(time.Minute, n.holds(counts{n.name: want + 7}))
			})
		})
	}
}

func TestNoMoveIsSkippedForStoresThatAreOnlyDown(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		n.populate(200)
		file, all := n.backup(), n.stores
		all[3].stop()
		all[4].stop()
		n.stores = all[:3]
		w.must(n.operator.Change(admin.Change{Drain: []string{all[3].name, all[4].name}}))
		n.publish(n.operator.State.Documents()...)
		n.restart(all[0], emptied)
		time.Sleep(10 * time.Second)
		_, restoring := n.api().Restore(w.Context(), bytes.NewReader(file))
		accepting := n.api().AcceptLoss(w.Context())
		if state := n.state(); restoring == nil || accepting == nil || len(state.Losses()) > 0 || state.MapsInUse()[0].Version != 1 {
			w.Errorf("a restore gives %v and accept-loss %v, with the losses %v", restoring, accepting, state.Losses())
		}
	})
}

func TestAPartnerFollowsANetworkThatStartsAgainOnEarlierStores(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		copied, first := a.operator.State, a.stores[0]
		replace := func(by string, version int) {
			w.must(a.operator.Change(admin.Change{Add: []admin.Spec{{Name: by, Role: trust.RoleStore, Address: by + ":1"}}, Drain: []string{first.name}}))
			a.sync()
			a.addMachine(by)
			a.awaitMap(version)
			a.stores = a.stores[1:]
			a.populate(5)
		}
		replace("lost", 2)
		w.await(time.Minute, b.holds(counts{a.name: 5}))
		first.stop()
		a.halt()
		a.operator.State, a.stores = copied, []*machine{first}
		a.loseEveryDisk()
		w.must(a.api().AcceptLoss(w.Context()))
		a.populate(3)
		w.await(time.Minute, b.holds(counts{a.name: 8}))

		replace("later", 2)
		first.stop()
		a.populate(1)
		w.await(time.Minute, b.holds(counts{a.name: 14}))
	})
}

func TestAllNewStoresMayHaveBeenProvisioned(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		n.replaceSite()
		w.must(n.operator.TakeOver())
		n.startOn(func(i int) *memdisk.Disk {
			disk := emptyDisk(i)
			w.must(store.Provision(disk.Mount()))
			return disk
		})
		w.must(n.api().AcceptLoss(w.Context()))
		n.answersAfterLoss(metadata.Accepted)
		n.populate(7)
		w.await(time.Minute, n.holds(counts{n.name: 7}))
	})
}

func TestAnIntactDiskIsKeptWhenTheOtherMachinesAreGone(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		file, gone := n.backup(), slices.Clone(n.stores[:2])
		n.populate(10)
		time.Sleep(5 * time.Second)
		for _, m := range gone {
			m.stop()
		}
		w.must(n.operator.Change(admin.Change{Drain: []string{gone[0].name, gone[1].name}}))
		n.restart(n.stores[2], asItIs)
		if _, err := n.at(n.stores[2]).Restore(w.Context(), bytes.NewReader(file)); err == nil || !strings.Contains(err.Error(), "entente node move") {
			w.Errorf("a restore gives %v", err)
		}
		n.moveWhileOff(gone...)
		n.awaitMap(2)
		n.stores[0].stop()
		n.stores[1].stop()
		n.stores = n.stores[2:]
		w.await(time.Minute, n.holds(counts{n.name: 30}))
	})
}
