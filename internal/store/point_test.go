package store_test

import (
	"context"
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/store"
)

// No crossing relates a partner's two eras. The later has the lower number if the
// partner's clocks were set back, and the stores that founded it knew nothing of the first.
func TestImportPointsOfUnrelatedEras(t *testing.T) {
	for name, gap := range map[string]time.Duration{"numbered in order": time.Minute, "numbered backward": -time.Minute} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, partner := w.found("norvale", 1), w.found("tessaly", 1)
				w.boot()
				before := store.Point{Era: record.NewEra(time.Now(), 0), MS: time.Hour.Milliseconds()}
				after := store.Point{Era: record.NewEra(time.Now().Add(gap), 0), MS: 1}
				shown := func(want, when string) {
					if got := n.status().Imports[partner.name]; got.Era != want || (got.AsOf == nil) != (want == "") {
						w.Errorf("%s, the point is %v of era %q, want era %q", when, got.AsOf, got.Era, want)
					}
				}
				advance := func(partitions int, to store.Point, fresh bool) {
					for p := range partitions {
						n.stores[0].Store.Advance(partner.name, record.Partition(p), to, fresh)
					}
				}
				advance(record.Partitions, before, true)
				shown(before.Era.Name(), "at first")
				advance(1, after, true)
				shown(before.Era.Name(), "with one partition in the new era")
				advance(record.Partitions, after, false)
				shown(after.Era.Name(), "when the other importers have been heard")
				advance(record.Partitions, before, false)
				shown(after.Era.Name(), "when a replica that is behind has been heard")

				relayed := store.Point{Era: record.NewEra(time.Now().Add(2*gap), 0)}
				for relayed.MS = 1; relayed.MS <= 2; relayed.MS++ {
					advance(record.Partitions, relayed, false)
				}
				shown(relayed.Era.Name(), "when a third era has been seen to advance")
			})
		})
	}
}

// An all-clear has the point of every partition, since any may hold a twin.
func TestAPointOfTheLastEraOutlastsARestartWhileTheNextComesIn(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		before := store.Point{Era: record.NewEra(time.Now(), 0), MS: time.Hour.Milliseconds()}
		n.save(n.report("crew", 3, "road/1", "open"))
		for p := range record.Partitions {
			n.stores[0].Store.Advance(partner.name, record.Partition(p), before, true)
		}
		n.stores[0].Store.Advance(partner.name, record.PartitionOf("road/1"), store.Point{Era: record.NewEra(time.Now().Add(time.Minute), 0), MS: 1}, true)
		time.Sleep(time.Minute)
		n.restart(n.stores[0], asItIs)
		if got := n.fact("road/1").Imports[partner.name]; got.AsOf == nil || !got.AsOf.Equal(*before.Label()) || got.PictureAsOf == nil {
			w.Errorf("its point is %+v, want %v", got, before.Label())
		}
	})
}

// A stream gives its import points first, and its pages may then come from any replica.
func TestEveryPageOfAStreamBearsOutItsImportPoint(t *testing.T) {
	type stream = func(r *query.Reader, ctx context.Context, begin func(answer.Freshness), rows *int) error
	for name, read := range map[string]stream{
		"observations": func(r *query.Reader, ctx context.Context, begin func(answer.Freshness), rows *int) error {
			return r.Records(ctx, query.ObservationsRequest{}, begin, func(run []record.Record) error { *rows += len(run); return nil })
		},
		"facts": func(r *query.Reader, ctx context.Context, begin func(answer.Freshness), rows *int) error {
			return r.Export(ctx, query.ExportRequest{}, func(f answer.Freshness, _ []string) { begin(f) }, func(page answer.Page) error { *rows += len(page.Facts); return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, partner := w.found("norvale", 3), w.found("tessaly", 1)
				w.boot()
				n.populate(10)
				promised := store.Point{Era: record.NewEra(time.Now(), 1), MS: 5000}
				other := store.Point{Era: record.NewEra(time.Now(), 0), MS: 5000}
				put := func(at store.Point, stores []*machine) {
					for _, m := range stores {
						for p := range record.Partitions {
							m.Store.Advance(partner.name, record.Partition(p), at, true)
						}
					}
				}
				// The partner names an unrelated era. That takes nothing from a store that had reached the point.
				for _, lost := range []bool{false, true} {
					put(promised, n.stores)
					rows := 0
					err := read(query.New(n.stores[0].Store), w.Context(), func(answer.Freshness) {
						for _, m := range n.stores {
							if lost {
								m.Store.ForgetPoints()
							}
						}
						put(other, n.stores)
					}, &rows)
					switch {
					case !lost && (err != nil || rows != 10):
						w.Errorf("with every store past the point: %d rows, %v", rows, err)
					case lost && (!errors.Is(err, rpc.ErrUnavailable) || rows > 0):
						w.Errorf("with no store at the point: %d rows, %v", rows, err)
					}
				}
			})
		})
	}
}

func TestNoImportPointOfAPartnerStopsAStream(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		n.populate(10)
		for i, ms := range []int64{math.MinInt64, -1e13, -15, 1e13, 2e13, math.MaxInt64} {
			for p := range record.Partitions {
				n.stores[0].Store.Advance(partner.name, record.Partition(p), store.Point{Era: record.Era(1 + i), MS: ms}, true)
			}
			if _, err := n.api().Export(w.Context(), io.Discard, "csv"); err != nil {
				w.Errorf("with a point at %d ms: %v", ms, err)
			}
		}
	})
}

func TestAnAnswersPointsAreInOrder(t *testing.T) {
	inWorld(t, func(w *world) {
		n, origin := w.pair(1)
		era := record.NewEra(time.Now(), 0)
		at := func(ms int64) store.Point { return store.Point{Era: era, MS: ms} }
		for _, c := range []struct{ known, shown [3]int64 }{ // as_of, picture_as_of and urgent_as_of
			{[3]int64{1, 2, 3}, [3]int64{1, 2, 3}}, {[3]int64{1, 3, 2}, [3]int64{1, 2, 2}},
			{[3]int64{2, 1, 3}, [3]int64{1, 1, 3}}, {[3]int64{2, 3, 1}, [3]int64{1, 1, 1}},
		} {
			got := n.stores[0].Store.Label(origin.name, at(c.known[0]), at(c.known[1]), at(c.known[2]))
			for i, label := range []*time.Time{got.AsOf, got.PictureAsOf, got.UrgentAsOf} {
				if !label.Equal(*at(c.shown[i]).Label()) {
					w.Errorf("%v is shown as %+v, not as %v", c.known, got, c.shown)
				}
			}
		}
	})
}

func TestAPointOutlastsTwoUnrelatedErasInOneMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		var eras []store.Point
		for i := range 4 {
			eras = append(eras, store.Point{Era: record.NewEra(time.Now().Add(time.Duration(i)*time.Minute), 0), MS: 1})
		}
		for i, step := range []struct{ partitions, era, shown int }{
			{record.Partitions, 0, 0}, {9, 1, 0}, {5, 2, 0}, {record.Partitions, 2, 2}, {1, 3, 2},
		} {
			for p := range step.partitions {
				n.stores[0].Store.Advance(partner.name, record.Partition(p), eras[step.era], true)
			}
			if got, want := n.status().Imports[partner.name], eras[step.shown].Era.Name(); got.AsOf == nil || got.Era != want {
				w.Errorf("after step %d, the point is %v of era %q, want era %q", i, got.AsOf, got.Era, want)
			}
		}
	})
}

func TestARefilledReplicaHasThePointOfTheLastEraWhileTheNextComesIn(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 3), w.found("tessaly", 1)
		w.boot()
		before, after := store.Point{Era: record.NewEra(time.Now(), 0), MS: 1}, store.Point{Era: record.NewEra(time.Now().Add(time.Minute), 0), MS: 1}
		for _, m := range n.stores {
			for p := range record.Partitions {
				m.Store.Advance(partner.name, record.Partition(p), before, true)
			}
			m.Store.Advance(partner.name, 0, after, true)
		}
		n.restart(n.stores[0], emptied)
		time.Sleep(time.Minute)
		if n.stores[1].Store.Stats().Imports[partner.name].AsOf == nil {
			w.Fatal("a replica that kept its disk has no point")
		}
		if got := n.stores[0].Store.Stats().Imports[partner.name]; got.AsOf == nil || got.Era != before.Era.Name() {
			w.Errorf("the refilled replica's point is %v of era %q, want era %q", got.AsOf, got.Era, before.Era.Name())
		}
	})
}
