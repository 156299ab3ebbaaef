package store_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
)

// The kind's reports come to a partition that is due no checkpoint.
func TestThePastCallsAKindPartialUntilItHasItsReports(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		b.share("substation", "nobody")
		substation := thingsOfPartition(5, "substation", 1)[0]
		b.save(b.report("crew", 3, substation, "closed"))
		b.useUpCheckpoints(5)
		b.share("substation", "all")
		var times []time.Time
		for range 15 {
			time.Sleep(2 * time.Second)
			times = append(times, a.now())
		}
		time.Sleep(2 * time.Minute)
		for i, at := range times {
			var file bytes.Buffer
			label, err := a.api().ExportLabelled(w.Context(), &file, "csv", client.KnownAt(at))
			w.must(err)
			if partial := slices.Contains(label.Imports[b.name].Partial, "substation"); partial && i == len(times)-1 || !partial && !strings.Contains(file.String(), substation) {
				w.Fatalf("at %s, the kind is partial: %t, and the export is %s", at, partial, &file)
			}
		}
	})
}

// The cut has no checkpoint. Each road had many reports long before it, and perhaps one on each of many attributes just before.
func TestAnEndedMergesChangesStayAsTheyWere(t *testing.T) {
	for name, c := range map[string]struct {
		busy  bool
		later func(a, b *network, roads []string)
	}{
		"the disks are refilled by the partner": {false, func(a, b *network, _ []string) {
			backup := a.backup()
			a.loseEveryDisk()
			a.carryIn(b.carryOut(a, true))
			a.restore(backup)
		}},
		"the roads get twins": {true, func(a, b *network, roads []string) {
			for _, road := range roads {
				b.save(b.report("crew", 2, strings.ToUpper(road), "open"))
			}
			a.cutPower() // so that no store has kept the list
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(5)
				down, p := a.storesToStop("road")
				roads := thingsOfPartition(p, "road", 2)
				say := func(attribute, value string) {
					for _, road := range roads {
						r := b.report("crew", 2, road, value)
						r.Attribute = attribute
						b.save(r)
					}
				}
				time.Sleep(10 * time.Second)
				for range 10 {
					say("status", "open")
				}
				if time.Sleep(10 * time.Second); c.busy {
					b.useUpCheckpoints(p)
					say("status", "open")
					for i := range 10 {
						say(fmt.Sprint("part", i), "fine")
					}
					time.Sleep(2 * time.Second)
				}
				stopAndWait(down)
				a.mergeUnrecorded(b, down, func() { say("status", "closed") })
				m, _ := a.lastMerge(time.Time{})
				changes := func() []answer.Change {
					page, err := a.api().MergeChanges(w.Context(), m.ID, nil, client.Param("attribute", "status"))
					w.must(err)
					return page.Facts
				}
				was := changes()
				if len(was) != len(roads) || was[0].Change != answer.ChangeHazardBegan || was[0].Unsure {
					w.Fatalf("at first, the merge changed %+v", was)
				}
				c.later(a, b, roads)
				time.Sleep(30 * time.Second)
				if is := changes(); !reflect.DeepEqual(was, is) {
					w.Errorf("the merge changed %+v, and had been said to have changed %+v", is, was)
				}
			})
		})
	}
}
