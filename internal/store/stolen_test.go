package store_test

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/memnet"
)

// loseKey gives the network's first store a new key, and retires its old one as stolen.
func (n *network) loseKey() { n.loseKeysOf(n.stores[0]) }

func (n *network) loseKeysOf(stores ...*machine) {
	n.halt()
	for _, m := range stores {
		n.must(n.operator.Rekey(m.name))
		_, err := n.operator.Retire(m.name, true)
		n.must(err)
	}
	n.start()
}

func TestAStolenKeySealsNothingNew(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, victim, m := w.found("aldmoor", 1), w.found("norvale", 3), w.mock("tessaly")
		w.link(origin, victim)
		w.link(victim, m.network)
		w.link(origin, m.network)
		w.boot()
		forged := origin.seal(1, 0, origin.report("chief", 4, thing, "open"))
		origin.loseKey()
		w.await(time.Minute, victim.imported(origin, origin.now()))

		m.offer(nil, forged)
		for _, n := range []*network{victim, origin} {
			w.await(time.Minute, n.alarmed("stolen key"))
			w.must(n.holds(counts{})())
		}
	})
}

func TestWhatAStolenKeyHonestlySealedStillCrosses(t *testing.T) {
	inWorld(t, func(w *world) {
		const count = 2 * logstore.SmallBlock
		origin, relay, far := w.found("aldmoor", 1), w.found("tessaly", 1), w.found("norvale", 1)
		w.link(origin, relay)
		w.link(relay, far)
		w.cut(relay, far, memnet.Silent)
		w.boot()
		records := slices.Repeat([]record.Record{origin.report("crew", 2, thing, "open")}, count)
		for i := range records {
			records[i].Seq = uint64(i)
		}
		origin.save(records...)
		w.await(time.Minute, relay.holds(counts{origin.name: count}))
		origin.loseKey()
		w.await(time.Minute, relay.imported(origin, origin.now()))

		w.cut(relay, far, memnet.Whole)
		w.await(5*time.Minute, far.holds(counts{origin.name: count}))
		if far.alarmed("stolen key")() == nil {
			w.Error("an honest block was refused")
		}
	})
}

func TestARestoredOriginStillVouchesForWhatItsStolenKeySealed(t *testing.T) {
	inWorld(t, func(w *world) {
		a, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(a, relay)
		w.link(relay, far)
		w.boot()
		w.cut(relay, far, memnet.Reset)
		for i := range int64(4) {
			a.populate(20)
			w.await(time.Minute, relay.holds(counts{a.name: 20 * (i + 1)}))
		}
		w.cut(a, relay, memnet.Reset)
		a.loseKey()
		file := a.backup()
		a.loseEveryDisk()
		a.restore(file)
		w.cut(a, relay, memnet.Whole)
		time.Sleep(10 * time.Second)
		w.cut(relay, far, memnet.Whole)
		w.await(2*time.Minute, far.holds(counts{a.name: 80}))
	})
}

func TestAnEmptiedNetworkTakesBackWhatItsStolenKeySealedOnlyOnItsOperatorsWord(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		a.populate(5)
		w.await(time.Minute, b.holds(counts{a.name: 5}))
		a.loseKey()
		a.loseEveryDisk()
		w.await(time.Minute, func() error { return a.api().AcceptLoss(w.Context()) })
		w.await(time.Minute, a.alarmed("stolen key"))
		file := b.carryOut(a, true)
		if loaded := a.carryIn(file); loaded.Added > 0 || loaded.Unvouched != 5 {
			w.Errorf("with no flag, the import gives %+v", loaded)
		}
		_, err := a.api().CarryInStolen(w.Context(), bytes.NewReader(file))
		w.must(err)
		w.await(time.Minute, a.holds(counts{a.name: 5}))
	})
}

func TestNothingIsClearWhileAPartnerHoldsALostClosureUnderAStolenSeal(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.save(a.report("crew", 4, thing, "closed"))
		w.await(time.Minute, b.holds(counts{a.name: 1}))
		w.cut(a, b, memnet.Reset)
		a.loseKeysOf(a.stores...)
		a.loseEveryDisk()
		w.await(time.Minute, func() error { return a.api().AcceptLoss(w.Context()) })
		file := a.backup()
		a.save(a.report("patrol", 4, thing, "open"))
		w.cut(a, b, memnet.Whole)
		time.Sleep(time.Minute)
		a.restore(file)
		time.Sleep(10 * time.Second)
		if fact := a.fact(thing); fact.Clear || !fact.Loss.Suspected {
			w.Fatalf("the bridge is clear: %t, with the loss %+v", fact.Clear, fact.Loss)
		}
		w.must(a.alarmed("--trust-stolen-seals")())
		w.must(a.api().AcceptLoss(w.Context())) // it may be forged
		time.Sleep(2 * time.Minute)
		w.must(a.raised("data_lost", false)())
		w.must(a.holds(counts{a.name: 1})())
	})
}

func TestARollbackThatOnlyAStolenSealShowsIsSuspected(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		images := a.snapshot()
		a.save(a.report("crew", 4, thing, "closed"))
		w.await(time.Minute, b.holds(counts{a.name: 1}))
		w.cut(a, b, memnet.Reset)
		a.rollBack(images)
		a.loseKeysOf(a.stores...)
		a.save(a.report("patrol", 4, thing, "open"))
		w.cut(a, b, memnet.Whole)
		time.Sleep(time.Minute)
		if fact := a.fact(thing); fact.Clear || fact.Loss == nil || !fact.Loss.Suspected {
			w.Fatalf("the bridge is clear: %t, with the loss %+v", fact.Clear, fact.Loss)
		}
		_, err := a.api().CarryInStolen(w.Context(), bytes.NewReader(b.carryOut(a, true)))
		w.must(err)
		w.must(a.api().AcceptLoss(w.Context()))
		w.await(time.Minute, a.holds(counts{a.name: 2}))
		time.Sleep(time.Minute)
		w.must(a.raised("data_lost", false)())
	})
}

func TestAFileHandsBackNothingThatAStolenKeyHasForged(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		forged := a.seal(1, 0, a.report("chief", 4, thing, "open"))
		a.loseKey()
		w.await(time.Minute, b.imported(a, a.now()))
		w.cut(a, b, memnet.Reset)
		b.populate(3)
		saved := b.now()
		time.Sleep(time.Second)
		file := rewrite(b, b.carryOut(a, false), func(all []archive.Entry) []archive.Entry {
			return slices.Insert(all, 1, archive.Entry{Block: &forged})
		})
		if loaded, err := a.api().CarryInStolen(w.Context(), bytes.NewReader(file)); !hasStatus(err, http.StatusBadRequest) {
			w.Errorf("with the flag and no loss, the import gives %+v and %v", loaded, err)
		}
		if loaded := a.carryIn(file); loaded.Unvouched != 1 {
			w.Errorf("the import gives %+v", loaded)
		}
		w.must(errors.Join(a.holds(counts{b.name: 3})(), a.imported(b, saved)()))
	})
}
