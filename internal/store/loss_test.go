package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/inspect"
)

func (n *network) snapshot() (images []memdisk.Image) {
	for _, m := range n.stores {
		images = append(images, m.disk.Copy())
	}
	return images
}

func (n *network) rollBack(images []memdisk.Image) {
	n.halt()
	for i, m := range n.stores {
		m.disk.Restore(images[i])
	}
	n.start()
}

// dismiss returns a client whose reader's token has been revoked.
func (n *network) dismiss() *client.Client {
	reader, err := n.api().Enrol(n.Context(), client.Enrolment{Name: "dismissed", Role: trust.RoleReader})
	n.must(err)
	n.must(n.api().Revoke(n.Context(), "dismissed"))
	return n.client(reader, n.stores...)
}

// refusesAsLost checks that no store answers as if the network were whole, and that each says so.
func (n *network) refusesAsLost(words string) {
	n.Helper()
	n.await(time.Minute, n.alarmed(words))
	time.Sleep(time.Second)
	for _, m := range n.stores {
		api := n.client(n.operator.OperatorToken(), m)
		if _, err := api.Status(n.Context()); err == nil || !strings.Contains(err.Error(), words) {
			n.Errorf("%s answers a default read with %v", m.name, err)
		}
		if s, err := api.Status(n.Context(), client.Stale()); err != nil || !s.Stale || s.Loss == nil || s.Loss.Ended != "" {
			n.Errorf("%s answers a stale read with %+v, %v", m.name, s, err)
		}
	}
}

func (n *network) answersAfterLoss(how string) {
	n.Helper()
	if s := n.status(); s.Stale || s.Loss == nil || s.Loss.Ended != how || n.alarmed("accept-loss")() == nil {
		n.Errorf("once the loss is %s, the status is %+v with %+v", how, s, s.Loss)
	}
}

func TestAnEmptiedNetworkSaysSoUntilItIsRestored(t *testing.T) {
	for name, stores := range map[string]int{"two stores": 2, "three": 3, "seven": 7} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(stores)
				a.populate(50)
				dismissed, file := a.dismiss(), a.backup()
				w.await(time.Minute, b.imported(a, time.Time{}))
				w.cut(a, b, memnet.Reset)
				a.populate(1)
				followed, err := a.api().Changes(w.Context())
				w.must(err)

				a.loseEveryDisk()
				point := b.status().Imports[a.name].AsOf
				w.cut(a, b, memnet.Whole)
				a.refusesAsLost("may have lost saved reports in 256 of 256")
				if _, err := dismissed.Status(w.Context(), client.Stale()); err == nil {
					w.Error("a revoked reader is back in")
				}
				a.claim()
				a.populate(2)
				w.await(time.Minute, b.holds(counts{a.name: 52}))
				if now := b.status().Imports[a.name].AsOf; now != nil && now.After(*point) {
					w.Errorf("the partner's import point has moved on to %s", now)
				}
				a.halt()
				a.start()
				a.refusesAsLost("may have lost")

				a.restore(file)
				a.answersAfterLoss(metadata.Restored)
				if _, err := dismissed.Status(w.Context()); !client.Refused(err) {
					w.Errorf("the revoked reader gets %v", err)
				}
				if _, err := a.api().Changes(w.Context(), client.Cursor(followed.Cursor)); !client.StartAgain(err) {
					w.Errorf("a follower that holds a lost fact gets %v", err)
				}
				followed, err = a.api().Changes(w.Context())
				w.must(err)
				_, err = a.api().Changes(w.Context(), client.Cursor(followed.Cursor))
				w.must(err)
				w.await(time.Minute, b.imported(a, a.now()))
			})
		})
	}
}

func TestANameCanBeRevokedThoughItsEnrolmentIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(3)
		readers := map[string]*client.Client{}
		enrol := func(name string) {
			token, err := a.api().Enrol(w.Context(), client.Enrolment{Name: name, Role: trust.RoleReader})
			w.must(err)
			readers[name] = a.client(token, a.stores...)
		}
		enrol("backed up")
		file := a.backup()
		enrol("forgotten")
		enrol("kept")
		a.loseEveryDisk()
		a.refusesAsLost("may have lost")

		w.must(a.api().Revoke(w.Context(), "backed up"))
		a.restore(file)
		if ended, err := a.api().Retire(w.Context(), "forgotten"); err != nil || ended.Role != "" || !ended.Retired {
			w.Errorf("retiring gives %+v, %v", ended, err)
		}
		for name, reader := range readers {
			if _, err := reader.Status(w.Context()); client.Refused(err) != (name != "kept") {
				w.Errorf("the reader %q gets %v", name, err)
			}
		}
	})
}

func TestABackupWhoseDocumentsAreDamagedEndsNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(3)
		a.populate(5)
		a.dismiss()
		file := a.backup()
		a.loseEveryDisk()
		a.refusesAsLost("may have lost")

		in, err := archive.NewReader(bytes.NewReader(file))
		w.must(err)
		_, err = in.NextFrame()
		w.must(err)
		damaged := slices.Clone(file)
		damaged[in.Offset()-20] ^= 1
		if loaded, _ := a.api().Restore(w.Context(), bytes.NewReader(damaged)); loaded.Documents > 0 || loaded.Lacking > 0 || loaded.Added == 0 {
			w.Fatalf("more or less than the documents was left out: %+v", loaded)
		}
		a.refusesAsLost("may have lost")
		a.restore(file)
		a.answersAfterLoss(metadata.Restored)
	})
}

func TestOnlyALostMajorityIsALoss(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(3)
		a.populate(50)
		reader, err := a.api().Enrol(w.Context(), client.Enrolment{Name: "desk", Role: trust.RoleReader})
		w.must(err)
		time.Sleep(3 * time.Second)
		a.restart(a.stores[0], emptied)
		if s := a.status(); s.Loss != nil || s.Unconfirmed || a.api().AcceptLoss(w.Context()) == nil {
			w.Errorf("one empty disk is taken for %+v", s.Loss)
		}
		// If the others have restarted too, one of them may be on an old disk.
		images := a.snapshot()
		images[0] = nil
		a.rollBack(images)
		if s := a.status(); s.Loss != nil || !s.Unconfirmed {
			w.Errorf("one empty disk beside restarted ones gives %+v", s.Freshness)
		}

		images = a.snapshot()
		images[1], images[2] = nil, nil
		a.rollBack(images)
		a.refusesAsLost("store-1, norvale-store-2 were")
		if s, err := a.client(reader, a.stores...).Status(w.Context(), client.Stale()); err != nil || s.Observations[a.name] != 50 {
			w.Errorf("a reader gets %+v, %v from the survivor's data", s, err)
		}
		for range 2 { // the first answer may have been lost
			w.must(a.api().AcceptLoss(w.Context()))
		}
		a.answersAfterLoss(metadata.Accepted)
	})
}

// A full disk cannot note a new life, which its peers must not hold against it.
func TestRestartsOnFullDisksAreNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(3)
		a.populate(50)
		time.Sleep(3 * time.Second)
		for range 2 {
			a.stores[0].disk.SetRoom(-1)
			for _, m := range a.stores[1:] {
				m.stop()
				m.disk.SetRoom(0)
				a.launch(m, a.operator.State.Documents())
			}
			time.Sleep(5 * time.Second)
		}
		for _, m := range a.stores {
			m.disk.SetRoom(-1)
		}
		time.Sleep(10 * time.Second)
		if s := a.status(); s.Loss != nil || s.Observations[a.name] != 50 {
			w.Errorf("the status is %+v, with %+v", s, s.Loss)
		}
	})
}

func TestARolledBackNetworkLearnsItFromItsPartner(t *testing.T) {
	for name, running := range map[string]bool{"a snapshot of running stores": true, "of stopped ones": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(3)
				a.populate(20)
				time.Sleep(3 * time.Second)
				images := a.snapshot()
				if !running {
					a.rollBack(images)
				}
				a.populate(20)
				dismissed := a.dismiss()
				w.await(time.Minute, b.holds(counts{a.name: 40}))
				time.Sleep(3 * time.Second)

				a.rollBack(images)
				a.refusesAsLost("has been rolled back")
				if _, err := dismissed.Status(w.Context(), client.Stale()); err == nil {
					w.Error("a revoked reader is back in")
				}
				w.must(a.api().AcceptLoss(w.Context()))
				w.await(time.Minute, a.holds(counts{a.name: 40}))
				a.answersAfterLoss(metadata.Accepted)
			})
		})
	}
}

// With a store away, one old disk could explain what the partner hands back.
func TestARollbackWithAStoreAwayIsNotAnsweredAsWhole(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.populate(20)
		time.Sleep(3 * time.Second)
		images, all := a.snapshot(), a.stores
		all[2].stop()
		a.populate(1) // so only one store is shown to be old
		w.await(time.Minute, b.holds(counts{a.name: 21}))

		a.stores = all[:2]
		a.rollBack(images)
		w.await(time.Minute, a.alarmed("once sent to a partner"))
		if s, err := a.api().Status(w.Context()); err == nil {
			w.Errorf("two old disks answer with %v", s.Observations)
		}
		time.Sleep(time.Minute)
		a.stores = all
		a.launch(all[2], a.operator.State.Documents())
		a.refusesAsLost("has been rolled back")
		w.must(a.api().AcceptLoss(w.Context()))
		w.await(time.Minute, a.holds(counts{a.name: 21}))
	})
}

func TestOneOldDiskThatAPartnerShowsUpIsNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.populate(20)
		time.Sleep(3 * time.Second)
		images, all := a.snapshot(), a.stores
		all[1].stop()
		a.populate(200)
		w.await(time.Minute, b.holds(counts{a.name: 220}))
		time.Sleep(3 * time.Second)

		all[2].stop()
		a.stores = all[:2]
		a.rollBack(images)
		w.await(time.Minute, a.alarmed("once sent to a partner"))
		a.stores = all
		a.launch(all[2], a.operator.State.Documents())
		time.Sleep(time.Minute)
		if s := a.status(); s.Loss != nil || s.Observations[a.name] != 220 {
			w.Errorf("the status is %+v, with %+v", s, s.Loss)
		}
	})
}

func TestADirectoryOfAnotherFoundingIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		rehearsal, _ := w.pair(3)
		rehearsal.populate(5)
		rehearsal.halt()
		m := rehearsal.stores[0]
		again, err := admin.New(rehearsal.name, 3, admin.Spec{Name: m.name, Role: trust.RoleStore, Address: m.name + ":1"})
		w.must(err)
		whole := m.disk.Copy()
		for _, without := range []string{"", logstore.StateFile, "documents"} {
			m.disk.Restore(whole)
			_ = m.disk.Mount().Remove(without) // the first time there is none
			before := m.disk.Copy()
			_, err := node.New(node.Config{Identity: again.Nodes[m.name].Identity, Disk: m.disk.Mount(), Log: slog.New(slog.DiscardHandler)})
			if err == nil || !strings.Contains(err.Error(), "belongs to the network founded as") || !reflect.DeepEqual(before, m.disk.Copy()) {
				w.Errorf("without %q: %v, or the directory was changed", without, err)
			}
		}
	})
}

func TestAMoveWithNoMajorityLeavesStaleAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(3)
		a.populate(50)
		time.Sleep(time.Second)
		a.stores[1].stop()
		a.stores[2].stop()
		w.must(a.operator.Change(admin.Change{
			Add: []admin.Spec{{Name: "new", Role: trust.RoleStore, Address: "new:1"}}, Drain: []string{a.stores[1].name},
		}))
		if a.stores[0].Board.Publish(w.Context(), a.operator.State.Documents()...) == nil {
			w.Error("one store of three published a map")
		}
		time.Sleep(5 * time.Second)
		if s, err := a.api().Status(w.Context(), client.Stale()); err != nil || !s.Stale || s.Observations[a.name] != 50 {
			w.Errorf("the survivor gives %+v, %v", s, err)
		}
		w.must(a.alarmed("have no majority")())
	})
}

func TestAFullDiskHoldsUpNoMapAndSaysWhyItCannotAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(3)
		full, whole := a.stores[0], a.stores[1]
		full.disk.SetRoom(0)
		a.populate(300)
		w.must(a.operator.Change(admin.Change{Weights: slices.Repeat([]int{1}, 256)}))
		w.must(whole.Board.Publish(w.Context(), a.operator.State.Documents()...))
		w.await(time.Minute, func() error {
			if s := whole.Store.Stats(); s.MapVersion != 2 || !s.MapSettled {
				return errors.New("the map is not settled")
			}
			return nil
		})

		// Now each disk is full, and each has reports that the others lack.
		full.disk.SetRoom(-1)
		time.Sleep(10 * time.Second)
		for _, lucky := range a.stores {
			for _, m := range a.stores {
				m.disk.SetRoom(0)
			}
			lucky.disk.SetRoom(-1)
			_ = lucky.Store.Save(w.Context(), []client.Record{a.report("crew-"+lucky.name, 2, "bridge/1", "open")}) // it has no majority
			lucky.disk.SetRoom(0)
		}
		if _, err := a.api().Status(w.Context()); err != nil && !strings.Contains(err.Error(), "no space left") {
			w.Errorf("the status fails with %v", err)
		}
	})
}

// The copy runs while the real network is out of the partner's reach, and makes a report.
func TestACopyOfANetworkIsNoticed(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.populate(5)
		w.await(time.Minute, b.holds(counts{a.name: 5}))
		time.Sleep(5 * time.Second)
		pretend := block.Set{
			Span:    frontier.Span{Log: frontier.Log{Origin: a.name, Life: frontier.NewLife(time.Now(), 1), Partition: record.PartitionOf("bridge/1")}, Range: frontier.Range{To: 1}},
			Records: []record.Record{a.report("pretend", 2, "bridge/1", "open")},
		}
		sealed := pretend.Pack()
		sealed.Seal = pretend.Sign(a.identity())
		b.carryIn(rewrite(b, a.carryOut(b, true), func(all []archive.Entry) []archive.Entry {
			return slices.Insert(all, slices.IndexFunc(all, isBlock), archive.Entry{Block: &sealed})
		}))
		w.await(2*time.Minute, a.alarmed("a copy of norvale is running"))
		if s := a.status(); s.Loss != nil {
			w.Errorf("the real network takes itself for %+v", s.Loss)
		}
	})
}

func TestAPartnerKeepsTheRealGatewayAndRefusesItsCopy(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		for range 4 { // restarts are no copy
			time.Sleep(2 * time.Second)
			a.gateway.stop()
			a.launch(a.gateway, a.operator.State.Documents())
		}
		time.Sleep(5 * time.Second)
		copied := func() bool {
			return slices.ContainsFunc(b.gateway.Alarms.List(), func(a client.Alarm) bool { return a.Kind == "network_copied" })
		}
		if copied() {
			w.Error("a restart is taken for a copy")
		}
		twin := a.secondSite()
		defer twin.halt()
		time.Sleep(30 * time.Second)
		if !copied() {
			w.Error("the partner's gateway has no alarm")
		}
		a.populate(5)
		w.await(10*time.Second, b.holds(counts{a.name: 5}))
		a.gateway.stop()
		time.Sleep(30 * time.Second)
		if link := b.status().Imports[a.name].Link; link != "down" {
			w.Errorf("with only the copy running, the link is %s", link)
		}
	})
}

func TestARetiredStoresDiskCanStillBeBroughtIn(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(4)
		a.populate(10)
		time.Sleep(3 * time.Second)
		images, gone := a.snapshot(), a.stores[3]
		for i := range 20 {
			secret := a.report("crew", 2, fmt.Sprint("refuge/", i), "open")
			secret.HomeOnly = true
			a.save(secret)
		}
		time.Sleep(100 * time.Millisecond) // they are not yet packed or sealed
		a.halt()
		id := a.operator.Nodes[gone.name].Identity
		w.must(a.operator.Change(admin.Change{Drain: []string{gone.name}}))
		a.stores = a.stores[:3]
		a.rollBack(images)
		w.must(a.operator.Add(a.stores[0].Board.State().Documents()...))
		w.await(time.Minute, func() error {
			_ = a.operator.Add(a.stores[0].Board.State().Documents()...) // it is whole in the end
			_, err := a.operator.Retire(gone.name, false)
			return err
		})
		w.must(a.stores[0].Board.Publish(w.Context(), a.operator.State.Documents()...))

		var file bytes.Buffer
		_, unread, err := inspect.Salvage(&file, gone.disk.Mount(), id, nil)
		w.must(errors.Join(append(unread, err)...))
		a.restore(file.Bytes())
		for i := range 20 {
			thing := fmt.Sprint("refuge/", i)
			held := slices.Contains(gone.Board.State().Map(a.name).Replicas(record.PartitionOf(thing)), gone.name)
			if _, err := a.api().Fact(w.Context(), thing, "status"); (err == nil) != held {
				w.Errorf("%s: the retired store had it: %t; a read gives %v", thing, held, err)
			}
		}
	})
}

func TestABackupShowsARollback(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(10)
		time.Sleep(5 * time.Second)
		images := n.snapshot()
		n.populate(20)
		file := n.backup()
		if n.restore(file); n.status().Loss != nil {
			w.Error("a restore of what is held declares a loss")
		}
		n.rollBack(images)
		n.restore(file)
		n.answersAfterLoss(metadata.Restored)
		w.await(time.Minute, n.holds(counts{n.name: 30}))
	})
}
