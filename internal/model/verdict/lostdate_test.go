package verdict_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// A sensor's date is right at first, and is then lost, as at a restart. It sends what it has seen in any order.
// The fact must be as cautious as its last sighting, or be queued. If it sends them in order, with all dates right or all wrong, it is never queued.
func TestALostDateOrdersNoReportThatHasATrueOne(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 13)), seed: seed, thing: "road/1", attribute: "status"}
		w.policy = verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{})})
		n, off := pick(w, 2, 2, 3, 5, 24), pick(w, -27*365*day, -3*365*day, -20*day, 40*365*day)
		lostFrom, inOrder, hasToken := w.IntN(n+1), w.IntN(3) == 0, w.IntN(3) > 0
		told := w.Perm(n)
		if inOrder {
			slices.Sort(told)
		} else {
			// Wrong dates among themselves look like true ones, and so keep their order here.
			for k, next := 0, lostFrom; k < n; k++ {
				if told[k] >= lostFrom {
					told[k], next = next, next+1
				}
			}
		}
		var records []record.Record
		var last record.Value
		for seq, sighting := range told {
			now := 30*time.Hour + time.Duration(seq)*time.Second
			device := timeline.DeviceTimes{Dated: true, TokenAt: datedEra.Label(29 * time.Hour), ObservedAt: datedEra.Label(time.Duration(sighting) * time.Hour)}
			if sighting >= lostFrom {
				device.ObservedAt = device.ObservedAt.Add(off)
			}
			var token *timeline.Reading
			if hasToken {
				token = &timeline.Reading{Era: datedEra, Earliest: (29 * time.Hour).Milliseconds()}
			}
			r := openRoad("sensor", uint64(seq+1), timeline.Bracket(token, timeline.Reading{Era: datedEra, Earliest: now.Milliseconds(), Latest: now.Milliseconds()}, device))
			r.Value, r.ObservedAt = record.TextValue(pick(w, "open", "open", "restricted", "closed")), device.ObservedAt.UnixMicro()
			if r.Backdate(false); sighting == n-1 {
				last = r.Value
			}
			records = append(records, r)
		}
		got := w.decide(records)
		err := errors.Join(w.agreesWithTheModel(records), w.sameOutcome(records, w.policy, pruned(records)))
		if got.Rank == 0 && w.rule().Lifts(got.Value, last) || inOrder && lostFrom%n == 0 && (got.Rank > 0 || got.Value != last) {
			err = fmt.Errorf("it last saw %v, but the fact is %s", last, gist(got))
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, w.describe(records))
		}
	}
}

// A sensor that has been off for long starts with no date. It says closed, and then sends the open that it had stored.
func TestALostDateDoesNotOrderAReportThatWasStoredLongAgo(t *testing.T) {
	t.Parallel()
	const day, now = 24 * time.Hour, 30 * time.Hour
	for _, behind := range []time.Duration{57 * 365 * day, 27 * 365 * day, 2 * 365 * day, 90 * day} {
		for stored := 8 * day; 2*stored < behind; stored += stored / 3 {
			w := &world{Rand: rand.New(rand.NewPCG(1, 13)), thing: "road/1", attribute: "status"}
			w.policy = verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{})})
			var records []record.Record
			for k, age := range []time.Duration{behind, stored} {
				device := timeline.DeviceTimes{Dated: true, ObservedAt: datedEra.Label(now).Add(-age)}
				r := openRoad("sensor", uint64(k+1), timeline.Bracket(nil, timeline.Reading{Era: datedEra, Earliest: now.Milliseconds(), Latest: now.Milliseconds()}, device))
				r.Value, r.ObservedAt = record.TextValue([]string{"closed", "open"}[k]), device.ObservedAt.UnixMicro()
				r.Backdate(false)
				records = append(records, r)
			}
			if got, err := w.decide(records), w.agreesWithTheModel(records); !got.Hazard && got.Rank == 0 || err != nil {
				t.Fatalf("a clock that is %v behind and an open of %v ago leave it %s: %v", behind, stored, gist(got), err)
			}
		}
	}
}
