package store_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

func (n *network) knewAt(at time.Time, thing string) *client.Fact {
	n.Helper()
	f, err := n.api().Fact(n.Context(), thing, "status", client.KnownAt(at))
	n.must(err)
	return f
}

// restartBehind starts all stores again with clocks that have been set back.
func (n *network) restartBehind(by time.Duration) {
	n.halt()
	for _, m := range n.stores {
		m.leapt.Add(-int64(by))
	}
	n.start()
}

// The thing changes again at once, before whoever next saves its checkpoints has looked.
func TestThePastStaysSureWhenItsRecordersChange(t *testing.T) {
	for name, fault := range map[string]func(n *network){
		"all restart":       (*network).cutPower,
		"each is killed":    func(n *network) { n.stores[1].stop(); n.stores[0], n.stores[2] = n.stores[2], n.stores[0] },
		"the first is dead": func(n *network) { n.stores[0].stop(); n.stores[0], n.stores[2] = n.stores[2], n.stores[0] },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, _ := w.pair(3)
				say := func(value string) {
					var records []record.Record
					for _, thing := range crowdedThings {
						records = append(records, n.report("crew", 2, thing, value))
					}
					n.save(records...)
				}
				say("open")
				time.Sleep(45 * time.Second)
				then := n.now()
				time.Sleep(time.Minute)
				fault(n)
				say("closed")
				w.must(n.stores[0].Store.Revoke(w.Context(), "rogue", true, true))
				time.Sleep(30 * time.Second)
				for _, thing := range crowdedThings {
					if f := n.knewAt(then, thing); !f.Clear || f.Known.Unsure {
						w.Fatalf("%s is said to have been %+v, by %+v", thing, f.State(), f.Known)
					}
				}
			})
		})
	}
}

func TestALabelThatTwoErasBoreGivesTheFirstAndIsUnsure(t *testing.T) {
	for _, behind := range []time.Duration{40 * time.Minute, 3 * time.Hour} { // the second is before the first era began
		t.Run(behind.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				n.save(n.report("crew", 2, thing, "closed"), n.report("crew", 2, "road/1", "open"))
				time.Sleep(5 * time.Second)
				w.leap(time.Hour)
				then := n.now()
				w.leap(20 * time.Minute)
				n.restartBehind(behind)
				time.Sleep(5 * time.Second)
				n.save(n.report("crew", 2, thing, "open"))
				time.Sleep(15 * time.Second)
				if f := n.knewAt(then, thing); !f.Hazard || f.Known.Unsure {
					w.Errorf("while only the first era has borne that time, it gives %+v, by %+v", f.State(), f.Known)
				}
				w.leap(behind + time.Hour)
				if f, road := n.knewAt(then, thing), n.knewAt(then, "road/1"); !f.Hazard || !f.Known.Unsure || road.Clear {
					w.Errorf("once both have, it gives %+v and %+v, by %+v", f.State(), road, f.Known)
				}
				if f := n.knewAt(n.now().Add(-15*time.Minute), thing); f.Hazard || f.Known.Unsure {
					w.Errorf("a time that only the second bore gives %+v, by %+v", f.State(), f.Known)
				}
			})
		})
	}
}

func TestArrivalsOfTwoErasWithTheSameLabelsAreEachListedOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		arrives := func() {
			b.save(b.report("crew", 2, thing, "closed"))
			time.Sleep(15 * time.Second)
		}
		arrives()
		w.leap(time.Hour)
		from := a.now()
		arrives()
		a.restartBehind(40 * time.Minute)
		time.Sleep(15 * time.Second)
		arrives()
		w.leap(45 * time.Minute)
		arrives()
		var journal answer.Arrivals
		a.getJSON(fmt.Sprintf("/v1/arrivals?from=%s&to=%s", from.Format(time.RFC3339Nano), a.now().Format(time.RFC3339Nano)), &journal)
		came := int64(0)
		for _, e := range journal.Arrivals {
			came += e.Records[b.name]
		}
		if came != 2 {
			w.Errorf("two reports came under those labels, and the arrivals are %+v", journal.Arrivals)
		}
	})
}

func TestThePastOfAHealthyLinkHasARecentImportPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		b.save(b.report("crew", 2, "road/quiet", "closed"))
		time.Sleep(10 * time.Minute)
		reported := b.now()
		b.save(b.report("crew", 2, thing, "closed"))
		time.Sleep(3 * time.Minute)
		at, most := a.now(), *a.status().Imports[b.name].AsOf
		for _, later := range []string{"", "road/quiet"} {
			if time.Sleep(time.Minute); later != "" {
				b.save(b.report("crew", 2, later, "open"))
				time.Sleep(time.Minute)
			}
			label, err := a.api().ExportLabelled(w.Context(), new(bytes.Buffer), "csv", client.KnownAt(at))
			w.must(err)
			for _, asOf := range []*time.Time{label.Imports[b.name].AsOf, a.knewAt(at, "road/quiet").Imports[b.name].AsOf} {
				if asOf == nil || asOf.Before(reported) || asOf.After(most) {
					w.Errorf("the past is as of %v, not from %s to %s", asOf, reported, most)
				}
			}
		}
	})
}

// Only its origin knows where in a block each record is. The new disks take the partner's whole log at once, and get their checkpoints back later.
func TestThePastOutlivesTheDisksThatSawItsRecordsCome(t *testing.T) {
	for name, told := range map[string]bool{"stamps tell the records apart": true, "one was on its way": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(1)
				roads := thingsOfPartition(7, "road", 4)
				say := func(value string, roads ...string) {
					for _, road := range roads {
						b.save(b.report("crew", 2, road, value))
					}
					time.Sleep(15 * time.Second)
				}
				say("closed", roads...)
				then := a.now()
				time.Sleep(15 * time.Second)
				if w.cut(a, b, memnet.Reset); told {
					time.Sleep(5 * time.Second)
				}
				say("open", roads[0])
				inTheCut := a.now()
				time.Sleep(15 * time.Second)
				w.cut(a, b, memnet.Whole)
				merge, _ := a.lastMerge(inTheCut)
				time.Sleep(15 * time.Second)
				say("closed", roads[0])
				backup := a.backup()
				a.loseEveryDisk()
				a.carryIn(b.carryOut(a, true))
				a.restore(backup)
				time.Sleep(time.Minute)
				if f := a.knewAt(then, roads[0]); !f.Hazard {
					w.Errorf("before the cut, the road is said to have been %+v, by %+v", f.State(), f.Known)
				}
				if f := a.knewAt(inTheCut, roads[0]); !f.Hazard || !f.Known.Unsure {
					w.Errorf("in the cut, the road is said to have been %+v, by %+v", f.State(), f.Known)
				}
				page, err := a.api().MergeChanges(w.Context(), merge.ID, nil)
				if err != nil || page.Counts[answer.ChangeCleared] != 1 || page.Facts[0].Unsure == told || (page.Total == 1) != told {
					w.Errorf("the merge changed %+v, %v", page, err)
				}
			})
		})
	}
}
