package store_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

func TestArrivalsSayWhenEverythingCame(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		began := a.now()
		time.Sleep(time.Minute)
		w.cut(a, b, memnet.Silent)
		b.populate(300)
		b.dismiss()
		_, err := b.api().Enrol(w.Context(), client.Enrolment{Name: "crew", Authority: "Roads", Level: b.report("crew", 2, thing, "").Teller.Level})
		w.must(err)
		w.must(b.api().Revoke(w.Context(), "crew"))
		time.Sleep(3 * time.Minute)
		healed := a.now()
		w.cut(a, b, memnet.Whole)
		w.await(2*time.Minute, a.holds(counts{b.name: 300}))
		merged := a.now()
		time.Sleep(30 * time.Second)

		read := func() []answer.Arrival {
			journal, err := a.api().Arrivals(w.Context(), began)
			w.must(err)
			return journal.Arrivals
		}
		entries, records, documents := read(), int64(0), 0
		for _, e := range entries {
			if e.Network != b.name || e.Store == "" {
				w.Errorf("%+v names the wrong network, or no store", e)
			}
			if e.Latest.After(healed) {
				documents += len(e.Documents)
			}
			if records += e.Records[b.name]; len(e.Records) > 0 && (e.Latest.Before(healed) || e.Earliest.After(merged) || e.Latest.Sub(*e.Earliest) > 15*time.Second) {
				w.Errorf("%+v is not within the merge, from %s to %s", e, healed, merged)
			}
		}
		if records != 300 || documents == 0 {
			w.Errorf("the journal has %d of 300 records, and %d documents since the cut", records, documents)
		}

		// It is replicated, and it stays at home.
		a.halt()
		a.stores[0].disk = memdisk.New(3, time.Millisecond)
		a.start()
		if again := read(); len(again) < len(entries) || !reflect.DeepEqual(again[:len(entries)], entries) {
			w.Errorf("after a lost disk the journal is %+v, and it was %+v", again, entries)
		}
		theirs, err := b.api().Arrivals(w.Context(), began)
		w.must(err)
		for _, e := range theirs.Arrivals {
			if len(e.Records) > 0 {
				w.Errorf("the partner took %+v, though nothing was reported", e)
			}
		}
	})
}

func TestAnArrivalOutlastsACrash(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.await(time.Minute, a.imported(b, time.Time{}))
		time.Sleep(time.Minute)
		began := a.now()
		b.save(b.report("crew", 2, thing, "closed"))
		a.haltOnceItHolds(b)
		time.Sleep(5 * time.Second)
		a.start()
		time.Sleep(5 * time.Second)
		for _, of := range []string{"", thing} {
			var list answer.Arrivals
			_, body := a.get(a.stores[0], "/v1/arrivals?thing="+of+"&from="+began.Format(time.RFC3339Nano))
			w.must(json.Unmarshal([]byte(body), &list))
			got := slices.DeleteFunc(list.Arrivals, func(e answer.Arrival) bool { return len(e.Records) == 0 })
			if len(got) != 1 || got[0].Records[b.name] != 1 || got[0].Earliest != nil || (len(got[0].Ranges) == 1) != (of != "") {
				w.Errorf("a report was shown just before a crash, and the arrivals of %q are %s", of, body)
			}
		}
	})
}

// The disk is full from just after a report has come, so the first checkpoints of it are not saved.
func TestACheckpointThatFailedDoesNotDateTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		b.save(b.report("crew", 2, thing, "open"))
		time.Sleep(time.Minute)
		began := a.now()
		b.save(b.report("crew", 2, thing, "closed"))
		for start := time.Now(); !a.fact(thing).Hazard && time.Since(start) < time.Minute; {
			time.Sleep(time.Millisecond)
		}
		came := a.now()
		a.stores[0].disk.SetRoom(0)
		time.Sleep(30 * time.Second)
		a.stores[0].disk.SetRoom(1 << 40)
		time.Sleep(30 * time.Second)
		journal, err := a.api().Arrivals(w.Context(), began)
		w.must(err)
		got := slices.DeleteFunc(journal.Arrivals, func(e answer.Arrival) bool { return len(e.Records) == 0 })
		if len(got) != 1 || got[0].Latest.Sub(came) < 15*time.Second || got[0].Earliest == nil || got[0].Earliest.After(came) {
			w.Errorf("a report had come by %s, and the arrivals are %+v", came, got)
		}
		if f, err := a.api().Fact(w.Context(), thing, "status", client.KnownAt(came.Add(2*time.Second))); err != nil || f.Clear {
			w.Errorf("two seconds after the closure came, the road is said to have been %+v, %v", f, err)
		}
	})
}
