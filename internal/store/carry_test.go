package store_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/memnet"
)

func TestAFileBringsWhatAStolenKeyHonestlySealedAndNothingThatItForged(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		const count = 2 * logstore.SmallBlock
		records := slices.Repeat([]record.Record{a.report("crew", 2, "road/1", "closed")}, count)
		for i := range records {
			records[i].Seq = uint64(i)
		}
		a.save(records...)
		time.Sleep(time.Minute) // they are packed and sealed
		forged := a.seal(1, 0, a.report("chief", 4, thing, "open"))
		a.loseKey()
		file := a.carryOut(b, false)
		thiefs := rewrite(a, file, func(all []archive.Entry) []archive.Entry {
			return slices.Insert(slices.DeleteFunc(all, isBlock), 1, archive.Entry{Block: &forged})
		})
		if loaded := b.carryIn(thiefs); loaded.Added > 0 || len(loaded.Refused) != 1 {
			w.Errorf("the thief's file gives %+v", loaded)
		}
		if loaded := b.carryIn(file); loaded.Added != count || len(loaded.Refused) > 0 {
			w.Errorf("the honest file gives %+v", loaded)
		}
	})
}

func TestAFileBringsNothingPastAnAccountsLimit(t *testing.T) {
	inWorld(t, func(w *world) {
		home, relay, origin := w.triangle()
		origin.populate(600)
		w.await(time.Minute, home.holds(counts{origin.name: 600}))
		home.publish(home.state().NewLimits(home.operator.Root, origin.name, quota.Amount{Bytes: 100}))
		time.Sleep(10 * time.Second)
		w.cut(home, relay, memnet.Reset)
		w.cut(home, origin, memnet.Reset)
		origin.populate(10)
		relay.populate(5)
		w.await(time.Minute, relay.holds(counts{origin.name: 610, relay.name: 5}))
		saved := relay.now()
		time.Sleep(time.Second)
		if loaded := home.carryIn(relay.carryOut(home, true)); loaded.Added != 5 || len(loaded.Refused) > 0 {
			w.Errorf("the relay's file gives %+v", loaded)
		}
		w.await(5*time.Second, home.imported(relay, saved))
		if loaded := home.carryIn(origin.carryOut(home, true)); loaded.Added > 0 || len(loaded.Refused) == 0 {
			w.Errorf("the origin's own file gives %+v", loaded)
		}
	})
}

func TestAStolenKeyMovesNoImportPointByAFile(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		stolen := a.identity()
		a.loseKey()
		a.populate(5)
		file := a.carryOut(b, false)
		for _, scope := range []inventory.Scope{inventory.Own, inventory.Shared, inventory.Whole} {
			loaded := b.carryIn(rewrite(a, file, func(all []archive.Entry) []archive.Entry {
				for i, e := range all {
					if v := e.Inventory; v != nil {
						all[i].Inventory = inventory.Sign(stolen, inventory.Subject{Network: a.name, Scope: scope}, v.Head.Era, v.Head.MS, nil)
					}
				}
				return slices.DeleteFunc(all, isBlock)
			}))
			if at := b.status().Imports[a.name].AsOf; at != nil || len(loaded.Refused) != 1 {
				w.Errorf("an inventory of scope %d gives %+v, and the import point %v", scope, loaded, at)
			}
		}
	})
}
