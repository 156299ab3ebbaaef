package store_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// lastMerge waits for a merge that has ended after some time, and returns it with each thing's change.
func (n *network) lastMerge(after time.Time) (last answer.Merge, changes map[string]string) {
	n.Helper()
	n.await(time.Minute, func() error {
		page, err := n.api().Merges(n.Context())
		if err != nil || len(page.Merges) == 0 || page.Merges[0].Ended == nil || page.Merges[0].Ended.Before(after) {
			return fmt.Errorf("the merges are %+v, %w", page, err)
		}
		last = page.Merges[0]
		return nil
	})
	page, err := n.api().MergeChanges(n.Context(), last.ID, nil)
	n.must(err)
	changes = map[string]string{}
	for _, f := range page.Facts {
		changes[f.Thing] = f.Change
	}
	return last, changes
}

func TestABacklogThatComesBeforeTheFirstCheckpointIsAMerge(t *testing.T) {
	for _, cutFor := range []time.Duration{0, 300 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second} {
		t.Run(cutFor.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				b, a := w.found("tessaly", 1), w.found("norvale", 1)
				w.link(a, b)
				w.must(admin.Agree(nil, b.operator, a.operator))
				b.start()
				b.save(b.report("crew", 2, thing, "closed"))
				w.must(b.stores[0].Store.Revoke(w.Context(), "rogue", true, true))
				if cutFor > 0 {
					w.cut(a, b, memnet.Reset)
				}
				a.start()
				time.Sleep(cutFor)
				w.cut(a, b, memnet.Whole)
				if m, changes := a.lastMerge(time.Time{}); m.Records != 1 || changes[thing] != answer.ChangeHazardBegan {
					w.Errorf("the merge %+v changed %v", m, changes)
				}
			})
		})
	}
}

// The closure comes just before the power goes, and has no checkpoint. The partner lifts it meanwhile.
func TestWhatCameWhileAllStoresWereDownIsAMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, thing, "closed"))
		a.haltOnceItHolds(b)
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, thing, "open"))
		down := b.now()
		a.start()
		if m, changes := a.lastMerge(down); m.Records != 1 || changes[thing] != answer.ChangeCleared {
			w.Errorf("the merge %+v changed %v", m, changes)
		}
	})
}

func TestWhatWaitedThroughAMeasuredStopIsAMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 3), w.found("tessaly", 1)
		a.staysUp = true
		w.link(a, b)
		w.boot()
		b.save(b.report("crew", 2, thing, "closed"))
		for _, step := range [][2]string{{"open", answer.ChangeCleared}, {"closed", answer.ChangeHazardBegan}} {
			time.Sleep(30 * time.Second)
			a.halt()
			time.Sleep(20 * time.Second)
			b.save(b.report("crew", 2, thing, step[0]))
			down := b.now()
			a.start()
			if m, changes := a.lastMerge(down); m.Records != 1 || changes[thing] != step[1] {
				w.Errorf("the merge %+v changed %v", m, changes)
			}
			if gaps := a.stores[0].Keeper.Order().Gaps(a.name); len(gaps) == 0 || !gaps[0].Measured {
				w.Fatalf("the gaps are %+v", gaps)
			}
		}
	})
}

// haltOnceItHolds cuts the power as soon as a report of some origin is shown.
func (n *network) haltOnceItHolds(origin *network) {
	for start := time.Now(); n.status().Observations[origin.name] == 0 && time.Since(start) < time.Minute; {
		time.Sleep(time.Millisecond)
	}
	n.halt()
}

func TestABacklogBetweenTwoCrashesIsAMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, thing, "closed"))
		time.Sleep(10 * time.Second)
		a.halt()
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, thing, "open"))
		a.start()
		for start := time.Now(); a.fact(thing).Hazard && time.Since(start) < time.Minute; {
			time.Sleep(time.Millisecond)
		}
		a.halt()
		time.Sleep(10 * time.Second)
		a.start()
		if m, changes := a.lastMerge(time.Time{}); m.Records != 1 || changes[thing] != answer.ChangeCleared {
			w.Errorf("the merge %+v changed %v", m, changes)
		}
	})
}

func TestACutWhileTheJournalHasNoMajorityIsAMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		replicas := a.stores[0].Board.State().Map(a.name).Replicas
		isDown := func(name string) bool { return slices.Contains(replicas(0)[:2], name) }
		road := "road/0"
		for i := 1; len(slices.DeleteFunc(slices.Clone(replicas(record.PartitionOf(road))), isDown)) < 2; i++ {
			road = fmt.Sprint("road/", i)
		}
		time.Sleep(10 * time.Second)
		b.save(b.report("crew", 2, road, "closed"))
		time.Sleep(10 * time.Second)
		var up *machine
		for _, m := range a.stores {
			if isDown(m.name) {
				m.stop()
			} else {
				up = m
			}
		}
		time.Sleep(5 * time.Second)
		w.cut(a, b, memnet.Reset)
		b.save(b.report("crew", 2, road, "open"))
		time.Sleep(30 * time.Second)
		w.cut(a, b, memnet.Whole)
		w.await(time.Minute, func() error {
			if f, err := a.at(up).Fact(w.Context(), road, "status"); err != nil || f.Hazard {
				return fmt.Errorf("the road is %+v, %w", f, err)
			}
			return nil
		})
		time.Sleep(30 * time.Second)
		for _, m := range a.stores {
			if isDown(m.name) {
				a.launch(m, a.operator.State.Documents())
			}
		}
		time.Sleep(15 * time.Second)
		if m, changes := a.lastMerge(time.Time{}); m.Records != 1 || changes[road] != answer.ChangeCleared {
			w.Errorf("the merge %+v changed %v", m, changes)
		}
	})
}

// One look may then end the merge that a new partner opens, and begin the next.
func TestANewPartnerWhoseLinkComesUpDuringALookHasAMerge(t *testing.T) {
	for after := time.Duration(0); after < 1500*time.Millisecond; after += 125 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				b, a := w.found("tessaly", 1), w.found("norvale", 1)
				w.between = memnet.Path{Delay: 50 * time.Millisecond}
				w.link(a, b)
				b.start()
				a.start()
				b.save(b.report("crew", 2, thing, "closed"))
				time.Sleep(3 * time.Second)
				w.must(admin.Agree(nil, a.operator, b.operator))
				b.publish(b.operator.State.Documents()...)
				a.gateway.stop()
				time.Sleep(after)
				a.publish(a.operator.State.Documents()...)
				a.launch(a.gateway, a.operator.State.Documents())
				if m, changes := a.lastMerge(time.Time{}); m.Records != 1 || changes[thing] != answer.ChangeHazardBegan {
					w.Errorf("the merge %+v changed %v", m, changes)
				}
			})
		})
	}
}

// The link is back before the look that found it down has taken its checkpoints.
func TestAShortCutSplitsNoBacklogBetweenTwoMerges(t *testing.T) {
	for after := time.Duration(0); after < 2*time.Second; after += 125 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				const roads = 60
				b, a := w.found("tessaly", 1), w.found("norvale", 3)
				w.between = memnet.Path{Delay: 5 * time.Millisecond, BytesPerSecond: 100_000, Fair: true}
				a.wrap = func(next http.Handler) http.Handler {
					return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
						if strings.Contains(r.URL.Path, "query/past/") {
							time.Sleep(450 * time.Millisecond)
						}
						next.ServeHTTP(out, r)
					})
				}
				w.link(a, b)
				b.start()
				a.start()
				for i := range roads {
					b.save(b.report("crew", 2, fmt.Sprint("road/", i), "closed"))
				}
				time.Sleep(3 * time.Second)
				w.must(admin.Agree(nil, a.operator, b.operator))
				b.publish(b.operator.State.Documents()...)
				a.gateway.stop()
				a.publish(a.operator.State.Documents()...)
				time.Sleep(after)
				a.launch(a.gateway, a.operator.State.Documents())
				time.Sleep(20 * time.Second)
				if m, changes := a.lastMerge(time.Time{}); len(changes) != roads {
					w.Errorf("the merge %+v changed %d of %d roads", m, len(changes), roads)
				}
			})
		})
	}
}

func TestAMergeCountsAReportThatWasSavedTwiceOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		random := rand.New(rand.NewPCG(1, 1))
		for round := range 3 {
			time.Sleep(10 * time.Second)
			w.cut(a, b, memnet.Reset)
			time.Sleep(10 * time.Second)
			var reports []record.Record
			for i := range 1 + 20*round {
				reports = append(reports, b.report("crew", 2, fmt.Sprint("road/", i%7), "closed"))
				b.save(reports[i])
			}
			b.halt() // so that the second tries go to other logs, as when a slow writer is passed over
			b.start()
			for range 1 + 10*round {
				b.save(reports[random.IntN(len(reports))])
			}
			healed := a.now()
			w.cut(a, b, memnet.Whole)
			if m, _ := a.lastMerge(healed); m.Records != int64(len(reports)) {
				w.Errorf("%d reports made the merge %+v", len(reports), m)
			}
		}
	})
}
