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

// staysAsItWas checks that the last merge surely closed some roads, and that it is still said to have after something has happened.
func (n *network) staysAsItWas(roads []string, happen func()) {
	m, _ := n.lastMerge(time.Time{})
	changes := func() []answer.Change {
		page, err := n.api().MergeChanges(n.Context(), m.ID, nil, client.Param("attribute", "status"))
		n.must(err)
		return page.Facts
	}
	was := changes()
	if len(was) != len(roads) || was[0].Change != answer.ChangeHazardBegan || was[0].Unsure {
		n.Fatalf("at first, the merge changed %+v", was)
	}
	happen()
	time.Sleep(30 * time.Second)
	if is := changes(); !reflect.DeepEqual(was, is) {
		n.Errorf("the merge changed %+v, and had been said to have changed %+v", is, was)
	}
}

func (n *network) sayOfEach(things []string, attribute, value string) {
	for _, thing := range things {
		r := n.report("crew", 2, thing, value)
		r.Attribute = attribute
		n.save(r)
	}
}

// The cut has no checkpoint, and each road had a report on each of many attributes just before it.
func TestALaterTwinMakesNoChangeOfAMergeUnsure(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(5)
		down, p := a.storesToStop("road")
		roads := thingsOfPartition(p, "road", 2)
		time.Sleep(10 * time.Second)
		b.sayOfEach(roads, "status", "open")
		b.useUpCheckpoints(p)
		for i := range 10 {
			b.sayOfEach(roads, fmt.Sprint("part", i), "fine")
		}
		time.Sleep(2 * time.Second)
		stopAndWait(down)
		a.mergeUnrecorded(b, down, func() { b.sayOfEach(roads, "status", "closed") })
		a.staysAsItWas(roads, func() {
			b.sayOfEach([]string{strings.ToUpper(roads[0])}, "status", "open")
			a.cutPower() // so that no store has kept the list
		})
	})
}

// A minute passes between two looks, so the merge's beginning has no checkpoint. The new disk takes the partner's whole log in one block.
func TestARefillMakesNoChangeOfAMergeUnsure(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		roads := thingsOfPartition(7, "road", 2)
		time.Sleep(10 * time.Second)
		for range 10 {
			b.sayOfEach(roads, "status", "open")
		}
		time.Sleep(10 * time.Second)
		w.leapt.Add(int64(time.Minute))
		b.sayOfEach(roads, "status", "closed")
		time.Sleep(30 * time.Second)
		a.staysAsItWas(roads, func() {
			backup := a.backup()
			a.loseEveryDisk()
			a.carryIn(b.carryOut(a, true))
			a.restore(backup)
		})
	})
}
