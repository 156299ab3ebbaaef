package store_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// throttle caps the paths between a network's stores, or with 0 lifts the cap.
func (n *network) throttle(bytesPerSecond int64) {
	for _, from := range n.stores {
		for _, to := range n.stores {
			if from != to {
				n.net.Set(from.name, to.name, memnet.Path{Delay: 500 * time.Microsecond, BytesPerSecond: bytesPerSecond, Fair: true})
			}
		}
	}
}

// closesEverywhere saves a closure in each partition, and returns how many that is.
func (n *network) closesEverywhere() int64 {
	n.Helper()
	var closures []record.Record
	var done [record.Partitions]bool
	for i := 0; len(closures) < record.Partitions; i++ {
		if thing := fmt.Sprint("ford/", i); !done[record.PartitionOf(thing)] {
			done[record.PartitionOf(thing)], closures = true, append(closures, n.report("crew", 2, thing, "closed"))
		}
	}
	n.save(closures...)
	return record.Partitions
}

// drainsSlowly has a partner begin to drain one of its four stores, which will take many minutes.
func (w *world) drainsSlowly(things, reports, noteBytes int) (importer, drainer *network) {
	importer, drainer = w.found("norvale", 1), w.found("tessaly", 4)
	w.link(importer, drainer)
	w.boot()
	drainer.notes(reports, noteBytes, things, "road/%d")
	w.await(time.Minute, importer.holds(counts{drainer.name: int64(reports)}))
	drainer.throttle(20_000)
	drainer.add(0, drainer.stores[3].name)
	w.await(time.Minute, func() error {
		if importer.state().Map(drainer.name).Version < 2 {
			return errors.New("the map has not begun")
		}
		return nil
	})
	return importer, drainer
}

func (n *network) isStillMoving() {
	if n.Helper(); n.stores[0].Store.Stats().MapSettled {
		n.Fatal("the copying was over too soon to show anything")
	}
}

func TestASlowDrainHoldsUpNoWriteAndNoImport(t *testing.T) {
	for name, c := range map[string]struct {
		things, reports, noteBytes int
		restarted                  bool
	}{
		"of small partitions":                    {2000, 4000, 4000, false},
		"of large partitions, after a power cut": {12, 100_000, 100, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				importer, drainer := w.drainsSlowly(c.things, c.reports, c.noteBytes)
				if c.restarted {
					drainer.halt()
					for _, m := range append(slices.Clip(drainer.stores), drainer.gateway) {
						drainer.launch(m, drainer.operator.State.Documents())
					}
				}
				time.Sleep(10 * time.Second)
				closures := drainer.closesEverywhere()
				saved := drainer.now()
				w.await(15*time.Second, importer.holds(counts{drainer.name: int64(c.reports) + closures}))
				w.await(15*time.Second, importer.imported(drainer, saved))
				drainer.isStillMoving()
				drainer.throttle(0)
				drainer.settle(2)
				w.must(importer.raised("import_stalled", false)())
			})
		})
	}
}

// The point of a partition must never pass a report that has not crossed, whichever stores can serve it meanwhile.
func TestImportPointsStayTrueWhilePartitionsComeAndGo(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 1))
				importer, drainer := w.drainsSlowly(1000, 3000, 4000)
				savedBy := map[string]time.Time{}
				for step := range 40 {
					switch m := drainer.stores[1+random.IntN(2)]; random.IntN(8) {
					case 0:
						drainer.restart(m, asItIs)
					case 1:
						importer.restart(importer.stores[0], asItIs)
					case 2:
						w.cut(importer, drainer, memnet.Reset)
					case 3, 4:
						w.cut(importer, drainer, memnet.Whole)
					}
					for i := range 8 {
						thing := fmt.Sprint("ford/", step, "-", i)
						if drainer.stores[0].Store.Save(w.Context(), []record.Record{drainer.report("crew", 2, thing, "closed")}) == nil {
							savedBy[thing] = drainer.now()
						}
					}
					time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
					for thing, saved := range savedBy {
						if importer.stores[0].Store.PointOf(drainer.name, thing).After(saved) {
							w.must(importer.shows(thing)())
							delete(savedBy, thing)
						}
					}
				}
				w.cut(importer, drainer, memnet.Whole)
				w.await(20*time.Second, importer.imported(drainer, drainer.now()))
				for thing := range savedBy {
					w.must(importer.shows(thing)())
				}
			})
		})
	}
}

func TestAPartitionThatNoStoreServesIsNamedAndTakenUpAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		importer, exporter := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(importer, exporter)
		w.boot()
		w.cut(importer, exporter, memnet.Reset)
		closures := exporter.closesEverywhere()
		saved := exporter.now()
		end := exporter.stores[0].Store.BeginDrop(7)
		w.cut(importer, exporter, memnet.Whole)
		w.await(10*time.Second, importer.holds(counts{exporter.name: closures - 1}))
		w.await(time.Minute, importer.alarmed("with 1 partitions of tessaly: \"watching tessaly-store-0: it is copying or refilling"))
		if importer.imported(exporter, saved)() == nil {
			w.Error("the import point has passed a report that has not crossed")
		}
		end()
		w.await(10*time.Second, importer.imported(exporter, saved))
		w.must(importer.holds(counts{exporter.name: closures})())
	})
}

// paddedRoster returns the network's roster with a megabyte that says nothing, and any other change.
func (n *network) paddedRoster(i int, change func(body map[string]any)) metadata.Document {
	roster, err := metadata.NewMap(n.operator.Root, n.operator.State.LatestMap())[1].Open()
	n.must(err)
	var body map[string]any
	n.must(json.Unmarshal(roster.Body, &body))
	body["padding"] = fmt.Sprint(i, strings.Repeat("x", 1_000_000))
	change(body)
	return n.operator.Root.Document("roster", body)
}

func TestAFullBudgetOfRostersKeepsOutNoTrueOne(t *testing.T) {
	for name, change := range map[string]func(i int, body map[string]any){
		"copies":         func(int, map[string]any) {},
		"later versions": func(i int, body map[string]any) { body["version"] = 2 + i },
		"rivals":         func(i int, body map[string]any) { slices.Reverse(body["partitions"].([]any)[i].([]any)) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				importer, mover := w.pair(3)
				for i := range 20 {
					importer.publish(mover.paddedRoster(i, func(body map[string]any) { change(i, body) }))
				}
				w.must(importer.raised("roster_refused", true)())
				old := mover.stores
				for _, m := range mover.add(3, old[0].name, old[1].name, old[2].name) {
					mover.install(m)
				}
				mover.stores = slices.Concat(mover.stores[3:], old)
				mover.settle(2)
				w.await(time.Minute, importer.holds(counts{mover.name: mover.closesEverywhere()}))
				if got, want := importer.state().Map(mover.name).ID, mover.state().Map(mover.name).ID; got != want {
					w.Errorf("the importer goes by map %s, and its partner runs under %s", got, want)
				}
			})
		})
	}
}

// Each store that stays has yet to copy some partitions, but no two the same one, so every partition has a majority that is sure.
func TestAPowerCutInASlowDrainLeavesNoAnswerUnconfirmed(t *testing.T) {
	inWorld(t, func(w *world) {
		_, drainer := w.drainsSlowly(12, 100_000, 100)
		drainer.halt()
		for _, m := range append(slices.Clip(drainer.stores), drainer.gateway) {
			drainer.launch(m, drainer.operator.State.Documents())
		}
		time.Sleep(20 * time.Second)
		if drainer.status().Unconfirmed {
			w.Error("the status is unconfirmed")
		}
		drainer.isStillMoving()
	})
}
