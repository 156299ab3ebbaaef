package store_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// unlinked is a check that no link to another network is up.
func (n *network) unlinked(from *network) func() error {
	return func() error {
		if len(n.stores[0].Store.Routes.Gateways(from.name)) > 0 {
			return errors.New("the link is up")
		}
		return nil
	}
}

func TestALeaversLastReportsCrossByLink(t *testing.T) {
	inWorld(t, func(w *world) {
		a, leaver := w.pair(1)
		leaver.populate(2)
		w.await(time.Minute, a.holds(counts{leaver.name: 2}))
		w.cut(a, leaver, memnet.Reset)
		leaver.populate(5)
		secret := leaver.report("crew", 2, "depot/secret", "closed")
		secret.HomeOnly = true
		leaver.save(secret)
		saved := leaver.now()
		time.Sleep(time.Second)
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		time.Sleep(5 * time.Second)
		leaver.populate(10)
		a.populate(1)
		leaver.halt()
		leaver.start()
		w.cut(a, leaver, memnet.Whole)
		w.await(2*time.Minute, a.imported(leaver, saved))
		time.Sleep(time.Minute)
		w.must(errors.Join(a.holds(counts{leaver.name: 7, a.name: 1})(), leaver.holds(counts{leaver.name: 17})(), a.unlinked(leaver)()))
		if fact, err := a.api().Fact(w.Context(), secret.Thing, "status"); err == nil {
			w.Errorf("a home-only report has crossed: %s", fact.Sentence)
		}
		if open := append(a.state().Partings(), leaver.state().Partings()...); len(open) > 0 {
			w.Errorf("these partings are open: %v", open)
		}
	})
}

func TestTheLastToSignALeavingTellsTheOtherByLink(t *testing.T) {
	for _, last := range []string{"the leaver", "the stayer"} {
		t.Run(last, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, leaver := w.pair(3)
				text, signers := withoutStewards(a.without(leaver)), []*network{a, leaver}
				if last == "the stayer" {
					signers = []*network{leaver, a}
				}
				w.must(signers[0].operator.Sign(text))
				signers[0].sync()
				time.Sleep(10 * time.Second)
				w.cut(a, leaver, memnet.Reset)
				leaver.populate(300)
				signers[1].sync()
				w.must(signers[1].operator.Sign(text))
				signers[1].sync()
				w.cut(a, leaver, memnet.Whole)
				w.await(2*time.Minute, a.holds(counts{leaver.name: 300}))
				w.await(time.Minute, a.unlinked(leaver))
			})
		})
	}
}

func TestADroppedMemberOpensNoLinkBySigningAfterAll(t *testing.T) {
	inWorld(t, func(w *world) {
		a, gone := w.pair(1)
		text := withoutStewards(a.without(gone))
		w.must(a.operator.Sign(text, gone.name))
		a.sync()
		time.Sleep(10 * time.Second)
		gone.populate(5)
		w.must(gone.operator.Adopt(a.operator.Public()...))
		w.must(gone.operator.Sign(text))
		w.must(a.operator.Adopt(gone.operator.Public()...))
		gone.sync()
		a.sync()
		time.Sleep(time.Minute)
		w.must(errors.Join(a.holds(counts{})(), a.unlinked(gone)()))
	})
}

// parted is a check that neither network has a parting open.
func parted(a, b *network) func() error {
	return func() error {
		if open := append(a.state().Partings(), b.state().Partings()...); len(open) > 0 {
			return fmt.Errorf("these partings are open: %v", open)
		}
		return nil
	}
}

// saveWhatItCan reports on many things, and returns how many were saved.
func (n *network) saveWhatItCan(kind string) (saved int64) {
	var records []record.Record
	for i := range 100 {
		records = append(records, n.report("crew", 2, fmt.Sprintf("%s/%d", kind, i), "open"))
	}
	for _, err := range n.stores[0].Store.Save(n.Context(), records) {
		if err == nil {
			saved++
		}
	}
	return saved
}

func TestALeaverWithTwoStoresDownHandsOverNothingLater(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, a := w.pair(5)
		w.cut(a, leaver, memnet.Reset)
		leaver.populate(50)
		saved := leaver.now()
		time.Sleep(5 * time.Second)
		all := leaver.stores
		all[3].stop()
		all[4].stop()
		leaver.stores = all[:3]
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		time.Sleep(20 * time.Second)
		if leaver.saveWhatItCan("road") == 0 {
			w.Fatal("nothing was saved after leaving")
		}
		leaver.stores = all
		for _, m := range all[3:] {
			leaver.launch(m, leaver.operator.State.Documents())
		}
		time.Sleep(time.Minute)
		w.cut(a, leaver, memnet.Whole)
		w.await(3*time.Minute, parted(a, leaver))
		w.must(a.holds(counts{leaver.name: 50})())
		if a.imported(leaver, saved)() == nil {
			w.Error("the import point rests on partitions that had no majority")
		}
	})
}

func TestALeaversLastReportsCrossALinkThatKeepsDropping(t *testing.T) {
	inWorld(t, func(w *world) {
		a, leaver := w.pair(1)
		w.cut(a, leaver, memnet.Reset)
		leaver.populate(500)
		leaver.publish(leaver.state().NewRateCap(leaver.operator.Root, a.name, 1e5))
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		connections := 0
		for ; connections < 20 && parted(a, leaver)() != nil; connections++ {
			w.cut(a, leaver, memnet.Whole)
			w.await(time.Minute, func() error {
				if a.unlinked(leaver)() == nil && parted(a, leaver)() != nil { // the last connection can end between two looks
					return errors.New("the link is down")
				}
				return nil
			})
			time.Sleep(4 * time.Second)
			w.cut(a, leaver, memnet.Reset)
			time.Sleep(30 * time.Second)
		}
		if w.must(a.holds(counts{leaver.name: 500})()); connections < 2 {
			w.Error("all crossed in one connection, so nothing was tested")
		}
	})
}

func TestALeaverThatWasDownHandsOverWhatItHadSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		a, leaver := w.pair(1)
		w.cut(a, leaver, memnet.Reset)
		leaver.populate(5)
		text := withoutStewards(a.without(leaver))
		leaver.halt()
		w.must(a.operator.Sign(text))
		w.must(leaver.operator.Sign(text))
		w.must(leaver.operator.Adopt(a.operator.Public()...))
		w.must(a.operator.Adopt(leaver.operator.Public()...))
		a.sync()
		leaver.start()
		w.cut(a, leaver, memnet.Whole)
		w.await(3*time.Minute, parted(a, leaver))
		w.must(a.holds(counts{leaver.name: 5})())
	})
}

func TestALeaverWhoseStoresReturnOneByOneHandsOverAllAndNothingLater(t *testing.T) {
	for story, oldFolder := range map[string]bool{"told by its folder": false, "told by its peers": true} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				leaver, a := w.pair(3)
				w.cut(a, leaver, memnet.Reset)
				all, before := leaver.stores, leaver.operator.State.Documents()
				// The first to return has none of them.
				all[2].stop()
				leaver.stores = all[:2]
				time.Sleep(5 * time.Second)
				leaver.populate(20)
				all[0].stop()
				all[1].stop()
				text := withoutStewards(a.without(leaver))
				w.must(a.operator.Sign(text))
				w.must(leaver.operator.Sign(text))
				w.must(leaver.operator.Adopt(a.operator.Public()...))
				w.must(a.operator.Adopt(leaver.operator.Public()...))
				a.sync()
				time.Sleep(time.Minute)
				leaver.stores = []*machine{all[2], all[1], all[0]}
				leaver.launch(all[2], leaver.operator.State.Documents())
				time.Sleep(10 * time.Second)
				for _, m := range []*machine{all[1], all[0]} {
					if oldFolder {
						leaver.launch(m, before)
					} else {
						leaver.launch(m, leaver.operator.State.Documents())
					}
					w.await(time.Minute, func() error {
						return errors.Join(all[2].Store.Save(w.Context(), []record.Record{leaver.report("crew", 2, "road/later", "closed")})...)
					})
					time.Sleep(10 * time.Second)
				}
				leaver.stores = all
				w.cut(a, leaver, memnet.Whole)
				w.await(3*time.Minute, parted(a, leaver))
				w.must(a.holds(counts{leaver.name: 20})())
			})
		})
	}
}

func TestAStoreThatTookAppendsBeforeItHeardOfTheLeavingListsNoneOfThem(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, a := w.found("norvale", 3), w.found("tessaly", 1)
		var deaf atomic.Bool
		leaver.delayCalls(time.Minute, func(r *http.Request) bool { return deaf.Load() && isForDocuments(r) })
		w.link(leaver, a)
		w.boot()
		w.cut(a, leaver, memnet.Reset)
		leaver.populate(20)
		all := leaver.stores
		leaver.isolate(all[2], memnet.Reset)
		leaver.stores = all[:2]
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		leaver.stores = all
		time.Sleep(time.Minute)
		deaf.Store(true)
		leaver.isolate(all[2], memnet.Whole)
		w.sever(all[2], leaver.gateway, memnet.Reset) // which has the documents too
		for i := range 10 {
			leaver.saveWhatItCan(fmt.Sprint("later/", i))
			time.Sleep(500 * time.Millisecond)
		}
		if all[2].Store.Stats().Appended <= 20 || len(all[2].Board.State().Partings()) > 0 {
			w.Fatalf("the store has taken %d reports, and knows of %v", all[2].Store.Stats().Appended, all[2].Board.State().Partings())
		}
		deaf.Store(false)
		w.sever(all[2], leaver.gateway, memnet.Whole)
		w.cut(a, leaver, memnet.Whole)
		w.await(3*time.Minute, parted(a, leaver))
		w.must(a.holds(counts{leaver.name: 20})())
	})
}

func TestALeaverThatHasLostItsDisksHandsOverNothingLater(t *testing.T) {
	for story, want := range map[string]counts{"restored": {"tessaly": 1}, "accepted": {}, "with no positions": {}} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, leaver := w.pair(1)
				w.cut(a, leaver, memnet.Reset)
				leaver.save(leaver.report("crew", 2, thing, "closed"))
				saved := leaver.now()
				time.Sleep(time.Second)
				w.agree(withoutStewards(a.without(leaver)), a, leaver)
				time.Sleep(10 * time.Second)
				leaver.save(leaver.report("crew", 2, thing, "open"))
				leaver.sync()
				file := leaver.backup()
				leaver.loseEveryDisk()
				switch story {
				case "restored":
					leaver.restore(file)
				case "with no positions":
					leaver.restore(rewrite(leaver, file, func(all []archive.Entry) []archive.Entry {
						for _, e := range all {
							if isBlock(e) {
								e.Block.Positions = nil
							}
						}
						return all
					}))
				default:
					w.must(leaver.api().AcceptLoss(w.Context()))
				}
				w.cut(a, leaver, memnet.Whole)
				w.await(3*time.Minute, parted(a, leaver))
				w.must(a.holds(want)())
				if err := a.imported(leaver, saved)(); (err == nil) != (len(want) == 1) {
					w.Errorf("with %v across, the import point gives %v", want, err)
				}
			})
		})
	}
}

func TestALeaverWhoseFirstStoreHasJustDiedHandsOverWhatItHadSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, a := w.pair(3)
		w.cut(a, leaver, memnet.Reset)
		leaver.populate(50)
		saved, text, all := leaver.now(), withoutStewards(a.without(leaver)), leaver.stores
		time.Sleep(10 * time.Second)
		w.must(a.operator.Sign(text))
		w.must(leaver.operator.Sign(text))
		w.must(leaver.operator.Adopt(a.operator.Public()...))
		w.must(a.operator.Adopt(leaver.operator.Public()...))
		all[0].stop()
		leaver.stores = all[1:]
		leaver.sync()
		a.sync()
		time.Sleep(6 * time.Second)
		leaver.save(leaver.report("crew", 2, "road/later", "open"))
		leaver.stores = all
		leaver.launch(all[0], leaver.operator.State.Documents())
		time.Sleep(time.Minute)
		w.cut(a, leaver, memnet.Whole)
		w.await(3*time.Minute, parted(a, leaver))
		w.must(errors.Join(a.holds(counts{leaver.name: 50})(), a.imported(leaver, saved)()))
	})
}

func TestALeaversUrgentReportsCrossFirst(t *testing.T) {
	inWorld(t, func(w *world) {
		a, leaver := w.pair(1)
		w.cut(a, leaver, memnet.Reset)
		leaver.populate(2000)
		leaver.publish(leaver.state().NewRateCap(leaver.operator.Root, a.name, 1e5))
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		w.cut(a, leaver, memnet.Whole)
		w.await(3*time.Minute, func() error {
			for i := 1; i < 2000; i += 2 {
				if !a.stores[0].Store.HasImported(fmt.Sprint("bridge/", i)) {
					return fmt.Errorf("bridge/%d has yet to cross", i)
				}
			}
			return nil
		})
		if held := a.status().Observations[leaver.name]; held > 1500 {
			w.Errorf("%d reports had crossed by the last of the 1,000 urgent ones", held)
		}
		w.await(3*time.Minute, a.holds(counts{leaver.name: 2000}))
	})
}

func TestALeaversLastReportsShowAsABacklog(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{BytesPerSecond: 200_000 / 8}
		a, leaver := w.pair(1)
		w.await(time.Minute, a.imported(leaver, time.Time{}))
		w.cut(a, leaver, memnet.Reset)
		const things, each = 20, 10
		for i := range things {
			leaver.save(leaver.noted(each, 8000, fmt.Sprint("road/", i), "closed")...)
		}
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		time.Sleep(5 * time.Second)
		w.cut(a, leaver, memnet.Whole)
		shown := false
		w.await(5*time.Minute, func() error {
			shown = shown || a.stores[0].Store.Stats().Backlog[leaver.name] > 0
			return a.holds(counts{leaver.name: things * each})()
		})
		w.await(time.Minute, parted(a, leaver))
		if left := a.stores[0].Store.Stats().Backlog[leaver.name]; !shown || left != 0 {
			w.Errorf("a backlog was shown: %t, and %d records of it are left", shown, left)
		}
	})
}
