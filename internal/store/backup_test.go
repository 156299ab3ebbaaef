package store_test

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

func withoutStewards(text []byte) []byte {
	return regexp.MustCompile(`(?m)^by = .*$`).ReplaceAll(text, nil)
}

// drop has those who stay go on without a member.
func (w *world) drop(gone *network, stay ...*network) {
	text := withoutStewards(stay[0].without(gone))
	for _, n := range stay {
		w.must(n.operator.Sign(text, gone.name))
	}
	w.agree(text, stay...)
}

// sync is the command of that name.
func (n *network) sync() {
	_ = n.operator.Add(n.state().Documents()...) // what the folder has voided is left out
	n.must(n.operator.Claim())
	n.publish(n.operator.State.Documents()...)
}

// addMachine starts a store that the folder has just added.
func (n *network) addMachine(name string) {
	m := &machine{name: name, disk: memdisk.New(1, time.Millisecond)}
	n.must(store.Provision(m.disk.Mount()))
	n.stores = append(n.stores, m)
	n.launch(m, n.operator.State.Documents())
}

func (n *network) awaitMap(version int) {
	n.Helper()
	n.await(2*time.Minute, func() error {
		for _, m := range n.stores {
			if state := m.Board.State(); state.Map(n.name).Version != version || state.PreviousMap() != nil {
				return errors.New("the map is not settled")
			}
		}
		return nil
	})
}

func TestADroppedMembersReportsAreBackedUpAndItIsCarriedNobodyElses(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b, gone := w.triangle()
		gone.populate(20)
		w.await(time.Minute, a.holds(counts{gone.name: 20}))
		w.drop(gone, a, b)
		a.populate(3)
		b.populate(10)
		all := counts{a.name: 3, b.name: 10, gone.name: 20}
		w.await(time.Minute, a.holds(all))
		gone.carryIn(a.carryOut(gone, true))
		w.must(gone.holds(counts{a.name: 3, gone.name: 20})())

		file := a.backup()
		b.halt()
		a.loseEveryDisk()
		a.restore(file)
		w.await(time.Minute, a.holds(all))
	})
}

func TestAStoreShutsOutADroppedMemberWhateverItsGatewayKnows(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		a.gateway.stop()
		w.must(a.stores[0].Store.LinkOpen(b.name))
		if w.drop(b, a); a.stores[0].Store.LinkOpen(b.name) == nil {
			w.Error("the store would still serve a member that has been dropped")
		}
	})
}

func TestABackupThroughAStoreThatWasAwayHasWhatWasImported(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		away := a.stores[0]
		part := func(cut memnet.Cut) {
			for _, m := range []*machine{a.stores[1], a.stores[2], a.gateway} {
				w.net.Cut(away.name, m.name, cut)
				w.net.Cut(m.name, away.name, cut)
			}
		}
		part(memnet.Reset)
		b.populate(500)
		w.await(2*time.Minute, func() error {
			if s, err := a.at(a.stores[1]).Status(w.Context()); err != nil || s.Observations[b.name] != 500 {
				return errors.New("the import has not finished")
			}
			return nil
		})
		b.halt()
		time.Sleep(3 * time.Second)
		part(memnet.Whole)
		var file bytes.Buffer
		w.must(away.Backups.Backup(w.Context(), &file))
		a.loseEveryDisk()
		a.restore(file.Bytes())
		w.await(10*time.Second, a.holds(counts{b.name: 500}))
	})
}

func TestACarriedFileWhoseDocumentsAreDamagedMovesNoImportPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		a.populate(3)
		a.keepSecrets()
		file := a.carryOut(b, false)
		in, err := archive.NewReader(bytes.NewReader(file))
		w.must(err)
		damaged := slices.Clone(file)
		damaged[in.Offset()+100] ^= 1
		if loaded := b.carryIn(damaged); len(loaded.Refused) != 1 || b.imported(a, time.Time{})() == nil {
			w.Errorf("loaded %+v, and the import points are %v", loaded, b.status().Imports)
		}
		b.carryIn(file)
		w.must(b.imported(a, time.Time{})())
	})
}

func TestABackupByAKeySinceStolenEndsTheLossAndKeepsItsRevocations(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(10)
		n.enrol(n.source("thief"))
		w.must(n.at(n.stores[0]).Revoke(w.Context(), "thief"))
		var file bytes.Buffer
		w.must(n.at(n.stores[0]).Backup(w.Context(), &file))
		n.loseKey()
		n.loseEveryDisk()
		n.restore(file.Bytes())
		if n.answersAfterLoss(metadata.Restored); !n.state().RevokedAtHome("thief") {
			w.Error("a source that was revoked before the backup is back")
		}
	})
}

func TestARestoreLeavesTheNetworkOnTheStoresThatItHas(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(100)
		folder, first := t.TempDir(), slices.Clone(n.stores)
		w.must(n.operator.Save(folder))
		for i, name := range []string{"fourth", "fifth"} {
			w.must(n.operator.Change(admin.Change{Add: []admin.Spec{{Name: name, Role: trust.RoleStore, Address: name + ":1"}}, Drain: []string{first[i].name}}))
			n.sync()
			n.addMachine(name)
			n.awaitMap(i + 2)
		}
		n.sync()
		_, err := n.operator.Retire(first[0].name, false)
		w.must(err)
		w.must(first[2].Board.Publish(w.Context(), n.operator.State.Documents()...))
		var file bytes.Buffer
		w.must(n.at(first[2]).Backup(w.Context(), &file))

		n.halt()
		n.stores = first
		n.operator, err = admin.Load(folder)
		w.must(err)
		n.loseEveryDisk()
		if _, err := n.api().Restore(w.Context(), bytes.NewReader(file.Bytes())); err == nil || !strings.Contains(err.Error(), "node rekey") {
			w.Fatalf("a restore that retires a running store's key gave %v", err)
		}
		w.must(n.operator.Rekey(first[0].name))
		n.halt()
		n.start()
		n.restore(file.Bytes())
		time.Sleep(10 * time.Second)
		w.must(n.holds(counts{n.name: 100})())
	})
}

func TestWhatIsReportedAfterARollbackAndARestoreFollowsTheBackup(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		time.Sleep(time.Minute)
		images := n.snapshot()
		time.Sleep(10 * time.Minute)
		last := n.report("crew", 2, "bridge/1", "closed")
		n.save(last)
		time.Sleep(time.Second)
		file := n.backup()
		n.rollBack(images)
		time.Sleep(10 * time.Second)
		n.restore(file)
		time.Sleep(time.Second)
		next, tick := n.report("crew", 2, "bridge/1", "open").Stamp, record.Tick.Milliseconds()
		floor, _ := n.stores[0].Keeper.Order().Floor(
			timeline.EraKey{Network: n.name, Era: next.Era}, int64(next.Earliest)*tick, timeline.EraKey{Network: n.name, Era: last.Stamp.Era})
		if floor <= int64(last.Stamp.Latest)*tick {
			w.Errorf("a report after the restore is known to follow only %d ms of the old era, and not %+v", floor, last.Stamp)
		}
	})
}

func TestAnArchiveThatBreaksOffIsNotWhole(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		n.populate(10)
		file := n.backup()
		w.must(archive.ReadToEnd(bytes.NewReader(file)))
		for size := 0; size < len(file); size += 7 {
			if archive.ReadToEnd(io.LimitReader(bytes.NewReader(file), int64(size))) == nil {
				w.Fatalf("%d of %d bytes pass for a whole backup", size, len(file))
			}
		}
	})
}

func TestSyncSucceedsOnlyOnceAMajorityHasWhatOneStoreShows(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.stores[1].stop()
		n.stores[2].stop()
		w.must(n.operator.Add(metadata.NewTokenRevocation(n.operator.Root, "night-shift")))
		for try := range 2 {
			if err := admin.Publish(w.Context(), n.at(n.stores[0]), n.operator.Unconfirmed(n.state().Has)); err == nil {
				w.Errorf("try %d succeeded with one store of three", try)
			}
		}
	})
}
