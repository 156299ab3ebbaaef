package verdict_test

import (
	"fmt"
	"reflect"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A store relies on this when it does not append a retry.
func TestARetryThatAddsNothingChangesNothing(t *testing.T) {
	t.Parallel()
	applied := 0
	eachWorld(t, func(w *world, records []record.Record) error {
		retry := records[w.IntN(len(records))]
		first := retry.Stamp
		retry.Stamp.Era = pick(w, first.Era, first.Era, first.Era, 1)
		retry.Stamp.Earliest = pick(w, first.Earliest, first.Earliest, first.Earliest+1, -ticksPerMinute, record.NoEarliest)
		retry.Stamp.Latest = pick(w, first.Latest, 0, 30*ticksPerMinute, 2000*ticksPerMinute, record.NoLatest)
		if record.IsBackdated(retry.Confidence) || record.IsDoubt(retry.Confidence) {
			retry.Stamp.Latest = first.Latest // the rule reads that, so stores give such a retry the stamp that is held
		}
		if retry.Stamp == first || !retry.Stamp.AddsNothingTo(first) {
			return nil
		}
		applied++
		if retry.Stamp.Latest != first.Latest {
			// Stores keep this one's stamp too, but earlier releases did not. Their copies may move no weight, and open nothing in silence.
			want, got := w.decide(records), w.decide(append(records, retry))
			was, is := w.rule().Read(want.Value), w.rule().Read(got.Value)
			if got.Support != want.Support || got.Opposition != want.Opposition || is.Compare(&was) > 0 && got.Rank == 0 {
				return fmt.Errorf("%s became %s with %+v", gist(want), gist(got), retry)
			}
			retry.Stamp.Latest = first.Latest
		}
		return w.sameOutcome(records, w.policy, append(records, retry))
	})
	if applied == 0 {
		t.Error("no retry added nothing")
	}
}

// The copy starts earlier, as a try does that gives a greater age under the same token.
func TestAWiderCopyOfAnAgedReportChangesNothing(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for _, value := range []string{"closed", "open"} {
		records := []record.Record{untimed(1, value, 30), untimed(2, "open", 31)}
		for i := range records {
			records[i].Confidence, records[i].Stamp.Earliest = record.Backdated, 0
		}
		retry := records[0]
		retry.Stamp.Earliest = -ticksPerMinute
		if want, got := outcomeOf(new(verdict.Judge), p, records), outcomeOf(new(verdict.Judge), p, append(records, retry)); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
