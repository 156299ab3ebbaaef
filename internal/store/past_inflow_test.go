package store_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

func (n *network) noMergeGoesOn(when string) {
	n.Helper()
	page, err := n.api().Merges(n.Context())
	if n.must(err); slices.ContainsFunc(page.Merges, func(m answer.Merge) bool { return m.Ended == nil }) {
		n.Errorf("%s, the merges are %+v", when, page.Merges)
	}
}

func TestNoMergeGoesOnWhileNothingCanCome(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		time.Sleep(10 * time.Second)
		stopAndWait(b.stores[:2])
		time.Sleep(80 * time.Second)
		a.noMergeGoesOn("with most of the partner's stores dead behind their gateway")
		w.cut(a, b, memnet.Reset)
		b.launch(b.stores[0], b.operator.State.Documents())
		time.Sleep(30 * time.Second)
		b.save(b.report("crew", 2, thing, "closed"))
		a.noMergeGoesOn("in the cut")
		healed := a.now()
		w.cut(a, b, memnet.Whole)
		w.await(time.Minute, a.holds(counts{b.name: 1}))
		w.await(time.Minute, func() error {
			page, err := a.api().Merges(w.Context())
			if err != nil || len(page.Merges) == 0 || page.Merges[0].Linked.Before(healed) {
				return fmt.Errorf("while one of the partner's stores is away, the merges are %+v, %w", page, err)
			}
			changes, err := a.api().MergeChanges(w.Context(), page.Merges[0].ID, nil)
			if err != nil || changes.Merge.Ended != nil || changes.Counts[answer.ChangeHazardBegan] != 1 {
				return fmt.Errorf("while one of the partner's stores is away, the merge has %+v, %w", changes, err)
			}
			return nil
		})
		b.launch(b.stores[1], b.operator.State.Documents()) // until it is heard, the import point stands, and so the merge cannot end
		if m, changes := a.lastMerge(healed); m.Linked.Before(healed) || changes[thing] != answer.ChangeHazardBegan {
			w.Errorf("after a heal at %s, the merge %+v changed %v", healed, m, changes)
		}
	})
}

func TestADriveIsAMergeOfItsOwn(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		time.Sleep(10 * time.Second)
		w.cut(a, b, memnet.Reset)
		for i, step := range [][2]string{{"closed", answer.ChangeHazardBegan}, {"open", answer.ChangeCleared}, {"closed", answer.ChangeHazardBegan}, {"open", answer.ChangeCleared}} {
			time.Sleep(20 * time.Second)
			a.noMergeGoesOn("between drives")
			b.save(b.report("crew", 2, thing, step[0]))
			brought := a.now()
			if i < 3 {
				a.carryIn(b.carryOut(a, true))
			} else {
				w.cut(a, b, memnet.Whole)
			}
			if m, changes := a.lastMerge(brought); changes[thing] != step[1] {
				w.Errorf("merge %d, %+v, changed %v", i, m, changes)
			}
		}
	})
}

func TestACutThatNoSocketShowsIsAMerge(t *testing.T) {
	for _, cut := range []string{"behind a relay", "silent"} {
		t.Run(cut, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b, c := w.found("norvale", 3), w.found("tessaly", 1), w.found("aldmoor", 1)
				w.between = memnet.Path{Delay: 300 * time.Millisecond} // for which a gateway waits longer
				w.link(a, b)
				w.link(b, c)
				w.boot()
				near, far, how, lasting := b, c, memnet.Reset, 17*time.Second
				if cut == "silent" {
					near, far, how, lasting = a, b, memnet.Silent, 13*time.Second
				}
				w.await(time.Minute, a.imported(far, time.Time{})) // until then it lags, and a report would be part of that first merge
				time.Sleep(20 * time.Second)
				for range 10 {
					far.save(far.report("crew", 2, thing, "closed"))
					time.Sleep(17 * time.Second)
				}
				if page, err := a.api().Merges(w.Context()); err != nil || len(page.Merges) > 0 {
					w.Errorf("on healthy links, the merges are %+v, %v", page, err)
				}
				w.cut(near, far, how)
				far.save(far.report("crew", 2, thing, "open"))
				time.Sleep(lasting)
				healed := a.now()
				w.cut(near, far, memnet.Whole)
				if m, changes := a.lastMerge(healed); changes[thing] != answer.ChangeCleared {
					w.Errorf("the merge %+v changed %v", m, changes)
				}
			})
		})
	}
}

// The closure's partition is at another store than the journal, or at the same. The silence begins at each phase of a heartbeat.
func TestASilenceOfThirteenSecondsIsAMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		for i := range 6 {
			time.Sleep(20*time.Second + time.Duration(i)*400*time.Millisecond)
			road := thingsOfPartition(record.Partition(i), "road", 1)[0]
			w.cut(a, b, memnet.Silent)
			b.save(b.report("crew", 2, road, "closed"))
			time.Sleep(13 * time.Second)
			healed := a.now()
			w.cut(a, b, memnet.Whole)
			if m, changes := a.lastMerge(healed); len(changes) != 1 || changes[road] != answer.ChangeHazardBegan {
				w.Errorf("merge %d, %+v, changed %v", i, m, changes)
			}
		}
	})
}

func TestASilenceInWhichAStoreRestartsIsAMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		for i := range 6 {
			time.Sleep(30 * time.Second)
			road, m := thingsOfPartition(record.Partition(i), "road", 1)[0], a.stores[i%3]
			w.cut(a, b, memnet.Silent)
			b.save(b.report("crew", 2, road, "closed"))
			m.stop()
			a.launch(m, a.operator.State.Documents())
			time.Sleep(13 * time.Second)
			healed := a.now()
			w.cut(a, b, memnet.Whole)
			if m, changes := a.lastMerge(healed); changes[road] != answer.ChangeHazardBegan {
				w.Errorf("merge %d, %+v, changed %v", i, m, changes)
			}
		}
	})
}

// Aldmoor's news reaches Tessaly alone. Tessaly passes it on later, when it has no point of Aldmoor's to give.
func TestWhatARelayPassesOnFromACutIsAMerge(t *testing.T) {
	for _, how := range []string{"a drive", "a link", "a revocation"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b, c := w.triangle()
				road := thingsOfPartition(1, "road", 1)[0] // which the journal's store does not lead
				c.save(c.report("crew", 2, road, "closed"))
				time.Sleep(20 * time.Second)
				w.cutRow([]*network{a, b, c, a}, memnet.Reset)
				time.Sleep(20 * time.Second)
				want := answer.ChangeHazardEnded
				if how == "a revocation" {
					w.must(c.stores[0].Store.Revoke(w.Context(), "crew", true, true))
				} else {
					c.save(c.report("crew", 2, road, "open"))
					want = answer.ChangeCleared
				}
				if how == "a drive" {
					b.carryIn(c.carryOut(b, true))
				} else {
					w.cut(b, c, memnet.Whole)
					time.Sleep(30 * time.Second)
					w.cut(b, c, memnet.Reset)
				}
				time.Sleep(2 * time.Minute)
				for i, heal := range [][]*network{{a, b}, {a, c}} {
					healed := a.now()
					w.cutRow(heal, memnet.Whole)
					time.Sleep(90 * time.Second)
					if m, changes := a.lastMerge(healed); m.Network != c.name || changes[road] != want {
						w.Errorf("merge %d, %+v, changed %v", i, m, changes)
					}
					c.save(c.report("patrol", 3, road, "closed"))
					want = answer.ChangeHazardBegan
				}
			})
		})
	}
}

func TestALongCutEndsTheMergeThatItOvertakes(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 20 * time.Millisecond}
		a, b := w.pair(1)
		time.Sleep(10 * time.Second)
		w.cut(a, b, memnet.Reset)
		b.save(b.report("crew", 2, thing, "closed"))
		time.Sleep(10 * time.Second)
		w.cut(a, b, memnet.Whole)
		for a.status().Observations[b.name] == 0 {
			time.Sleep(time.Millisecond)
		}
		w.cut(a, b, memnet.Reset)
		time.Sleep(2 * time.Minute)
		a.noMergeGoesOn("two minutes into the second cut")
		b.save(b.report("crew", 2, thing, "open"))
		healed := a.now()
		w.cut(a, b, memnet.Whole)
		if m, changes := a.lastMerge(healed); changes[thing] != answer.ChangeCleared {
			w.Errorf("the merge %+v changed %v", m, changes)
		}
	})
}

func TestIDsThatWereLinkedJustBeforeAShortCutAreListedOnce(t *testing.T) {
	for after := time.Duration(0); after < time.Second; after += 200 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(1)
				a.sayOf(a.officer(), "same", "road/nv", "road/tg")
				b.save(b.report("crew", 2, "road/tg", "open"))
				officer := b.officer()
				time.Sleep(10*time.Second + after)
				b.sayOf(officer, "same", "road/nv", "road/tg")
				for a.status().Observations[b.name] < 3 {
					time.Sleep(time.Millisecond)
				}
				w.cut(a, b, memnet.Reset)
				w.leapt.Add(int64(6 * time.Hour))
				time.Sleep(100 * time.Millisecond)
				b.save(b.report("crew", 2, "road/tg", "closed"))
				healed := a.now()
				w.cut(a, b, memnet.Whole)
				if m, changes := a.lastMerge(healed); len(changes) != 1 || changes["road/nv"] != answer.ChangeHazardBegan {
					w.Errorf("the merge %+v changed %v", m, changes)
				}
			})
		})
	}
}

// The closure is made as its link fails, and comes after another partner's merge has ended.
func TestAMergeEndsNoHazardThatCameAfterIt(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b, c := w.found("norvale", 1), w.found("tessaly", 1), w.found("aldmoor", 1)
		w.link(a, b)
		w.link(a, c)
		w.boot()
		a.sayOf(a.officer(), "same", thing, "bridge/other")
		time.Sleep(20 * time.Second)
		w.cut(a, b, memnet.Reset)
		w.cut(a, c, memnet.Reset)
		c.save(c.report("crew", 2, thing, "closed"))
		b.save(b.report("crew", 2, "road/1", "open"))
		time.Sleep(3 * time.Second)
		healed := a.now()
		w.cut(a, b, memnet.Whole)
		var page *answer.Merges
		w.await(time.Minute, func() (err error) {
			if page, err = a.api().Merges(w.Context()); err == nil && (len(page.Merges) == 0 || page.Merges[0].Ended == nil || page.Merges[0].Ended.Before(healed)) {
				err = errors.New("no merge has ended")
			}
			return err
		})
		w.cut(a, c, memnet.Whole)
		for a.status().Observations[c.name] == 0 {
			time.Sleep(time.Millisecond)
		}
		if changes, err := a.api().MergeChanges(w.Context(), page.Merges[0].ID, nil); err != nil || len(changes.Facts) != 1 {
			w.Errorf("the merge changed %+v, %v", changes, err)
		}
	})
}

// The cut overtakes the merge of the first meeting. Whoever waits for all merges to end must then find its closure.
func TestNoReaderFindsAllMergesEndedBeforeACutsBacklog(t *testing.T) {
	inWorld(t, func(w *world) {
		b, a := w.found("tessaly", 1), w.found("norvale", 1)
		w.between = memnet.Path{Delay: 50 * time.Millisecond, BytesPerSecond: 20_000, Fair: true}
		w.link(a, b)
		w.must(admin.Agree(nil, b.operator, a.operator))
		b.start()
		b.populate(10_000)
		a.start()
		merges := func() []answer.Merge {
			page, err := a.api().Merges(w.Context())
			w.must(err)
			return page.Merges
		}
		for len(merges()) == 0 || a.status().Observations[b.name] == 0 {
			time.Sleep(20 * time.Millisecond)
		}
		w.cut(a, b, memnet.Reset)
		b.save(b.report("crew", 2, "road/late", "closed"))
		time.Sleep(1600 * time.Millisecond)
		w.cut(a, b, memnet.Whole)
		all := merges()
		for ; slices.ContainsFunc(all, func(m answer.Merge) bool { return m.Ended == nil }); all = merges() {
			time.Sleep(20 * time.Millisecond)
		}
		brought := int64(0)
		for _, m := range all {
			brought += m.Records
		}
		if brought != 10_001 {
			w.Errorf("the merges have all ended, and are %+v", all)
		}
	})
}
