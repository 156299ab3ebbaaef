package store_test

import (
	"bytes"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

func TestABackupThatLacksARevocationIsSeenToLackSomething(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		extent := func() *archive.Extent {
			in, err := archive.NewReader(bytes.NewReader(n.backup()))
			w.must(err)
			e, err := in.Extent()
			w.must(err)
			return e
		}
		n.publish(metadata.NewTokenRevocation(n.operator.Root, "night-shift"))
		before := extent()
		n.loseEveryDisk()
		time.Sleep(5 * time.Second)
		w.must(n.api().AcceptLoss(w.Context()))
		if _, documents := before.Beyond(extent()); documents != 1 {
			w.Errorf("it is thought to lack %d documents", documents)
		}
		n.publish(metadata.NewTokenRevocation(n.identity(), "night-shift"))
		if _, documents := before.Beyond(extent()); documents != 0 {
			w.Errorf("once the name is revoked again, it is thought to lack %d documents", documents)
		}
	})
}

func TestARevocationOutlastsEveryDiskInAStoresFolder(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		n.stores[0].folder = memdisk.New(4, time.Millisecond)
		w.boot()
		file := n.backup()
		dismissed := n.dismiss()
		time.Sleep(time.Second)
		n.loseEveryDisk()
		n.restore(file)
		if _, err := dismissed.Status(w.Context()); !client.Refused(err) {
			w.Errorf("the revoked reader gets %v", err)
		}
	})
}

func TestAnEmptiedStoreThatIsCutOffPublishesNothingForAFormerRoot(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		before, thief, token := n.operator.State, n.operator.Root, n.operator.OperatorToken()
		w.must(n.operator.RotateRoot())
		n.sync()
		blank, victim := n.stores[0], n.operator.Nodes[n.stores[1].name].Identity
		blank.stop()
		emptied(blank.disk)
		n.isolate(blank, memnet.Reset)
		n.launch(blank, before.Documents())
		time.Sleep(10 * time.Second)
		_ = n.client(token, blank).Publish(w.Context(), before.Retire(thief, victim.PublicKey(), false)) // it has no majority either way
		n.isolate(blank, memnet.Whole)
		time.Sleep(time.Minute)
		for _, m := range n.stores {
			w.must(m.Board.AdmitHome(victim.Proof))
		}
	})
}

func TestARulingAfterARestoreIsNotTakenForALostOne(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		chief := a.client(a.enrol(client.Enrolment{Name: "chief", Authority: "chief", Level: treaty.ExampleLevel(a.name, 4), Role: "officer"}), a.stores...)
		rule := func(value string) {
			_, err := chief.Rule(w.Context(), client.Decision{
				Thing: thing, Attribute: "status", Value: new(client.Text(value)), Reason: "inspected", Seen: a.fact(thing).InputsDigest,
			})
			w.must(err)
		}
		a.save(a.report("crew", 2, thing, "open"))
		file := a.backup()
		rule("closed")
		rule("open")
		w.await(time.Minute, b.holds(counts{a.name: 3}))
		w.cut(a, b, memnet.Reset)
		a.loseEveryDisk()
		a.restore(file)
		rule("closed")
		w.cut(a, b, memnet.Whole)
		time.Sleep(time.Minute)
		for _, n := range []*network{a, b} {
			if fact := n.fact(thing); mayBeClearButForAge(fact) {
				w.Errorf("at %s: %s", n.name, fact.Sentence)
			}
		}
	})
}

func TestAStolenKeysRevocationOutlastsEveryDiskInAnotherStoresFolder(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		n.stores[1].folder = memdisk.New(4, time.Millisecond)
		w.boot()
		n.enrol(n.source("thief"))
		file := n.backup()
		w.must(n.at(n.stores[0]).Revoke(w.Context(), "thief"))
		time.Sleep(time.Second)
		n.halt()
		for _, m := range n.stores {
			emptied(m.disk)
		}
		n.loseKey()
		if n.restore(file); !n.state().RevokedAtHome("thief") {
			w.Error("the revoked source is back")
		}
	})
}
