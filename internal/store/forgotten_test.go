package store_test

import (
	"bytes"
	"testing"
	"time"

	"entente/client"
	"entente/internal/archive"
	"entente/internal/charter"
	"entente/internal/memdisk"
	"entente/internal/memnet"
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
		n.publish(charter.NewTokenRevocation(n.operator.Root, "night-shift"))
		before := extent()
		n.loseEveryDisk()
		time.Sleep(5 * time.Second)
		w.must(n.api().AcceptLoss(w.Context()))
		if _, documents := before.Beyond(extent()); documents != 1 {
			w.Errorf("it is thought to lack %d documents", documents)
		}
		n.publish(charter.NewTokenRevocation(n.identity(), "night-shift"))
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
