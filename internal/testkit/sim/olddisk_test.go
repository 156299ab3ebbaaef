package sim

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

// failReads has the reads of one store's disk, or of all, fail for a while. A store that stops meanwhile starts on a disk that works.
func failReads(e episode) {
	stores, files := oneOf(e.random, []*machine{e.store}, e.network.allStores()), memdisk.Ending(oneOf(e.random, "", ".pack"))
	for _, m := range stores {
		if m.running() != nil {
			m.disk.FailReadsInThisLife(files)
		}
	}
	e.wait()
	for _, m := range stores {
		m.disk.FailReads(nil)
	}
}

func TestReadErrorsUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		anyStoryWith(w, func(n *network) {
			if w.random.IntN(3) == 0 {
				w.inflict(fault{"failed reads", allStores, failReads}, n, between(w.random, 0, 5*time.Second))
			}
		})
	})
}

func TestAnOldDiskBesideAnAbsentStoreSaysSo(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		w.build(pair, oneOf(w.random, small, shape{4, 3, 1}, shape{5, 5, 1}, shape{6, 3, 1}))
		stop := w.load()
		w.networks[0].rollBackInAMove()
		stop()
		w.converge()
	})
}

// No partner is a witness. Each thing is read whole, refused or labelled; and a group that only restarts declares no loss.
func TestARollbackOfAWholeGroupIsNotHidden(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		w.build(pair, shape{oneOf(w.random, 6, 7, 9), 3, 1})
		n := w.networks[0]
		group := n.replicas(oneOf(w.random, w.things...))
		defer n.trouble(n.allStores()...)()
		w.cutLinks(memnet.Reset)
		stop := w.load()
		episode{w, w.fork(), n, group[0], between(w.random, 0, 15*time.Second)}.restart(true, group...)
		w.sleep(recovery)
		var images []memdisk.Image
		for _, m := range group {
			images = append(images, m.disk.Copy())
		}
		w.sleep(between(w.random, 3*time.Second, 15*time.Second))
		stop()
		if status, err := n.status(w.ctx, n.allStores()...); err != nil || status.Loss != nil || status.Unconfirmed {
			w.t.Fatalf("before anything is lost, the status is %+v, %v", status, err)
		}

		for i, m := range group {
			m.stop(false)
			m.disk.Restore(images[i])
		}
		for _, m := range group {
			m.start()
		}
		w.must(w.await(time.Minute, n.ready))
		for _, thing := range w.things {
			_ = n.readHistory(w.ctx, thing, oneOf(w.random, n.allStores()...)) // a refusal hides nothing
		}
		if status, err := n.reader(n.allStores()...).Status(w.ctx, client.Stale()); err == nil && status.Loss == nil {
			w.t.Errorf("no loss is declared: %+v", status)
		}
	})
}
