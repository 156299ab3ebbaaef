package verdict_test

import (
	"fmt"
	"testing"

	"entente/internal/record"
)

// A store relies on this when it does not append a retry.
func TestARetryThatAddsNothingChangesNothing(t *testing.T) {
	applied := 0
	eachWorld(t, func(w *world, records []record.Record) error {
		retry := records[w.IntN(len(records))]
		first := retry.Stamp
		retry.Stamp.Era = pick(w, first.Era, first.Era, first.Era, 1)
		retry.Stamp.Earliest = pick(w, first.Earliest, first.Earliest, first.Earliest+1, -ticksPerMinute, record.NoEarliest)
		retry.Stamp.Latest = pick(w, first.Latest, 0, 30*ticksPerMinute, 2000*ticksPerMinute, record.NoLatest)
		if record.IsBackdated(retry.Confidence) {
			retry.Stamp.Latest = first.Latest // the rule reads that, so stores give such a retry the stamp that is held
		}
		if retry.Stamp == first || !retry.Stamp.AddsNothingTo(first) {
			return nil
		}
		applied++
		if retry.ObservedAt == record.NoReading && retry.Stamp.Latest != first.Latest {
			// Stores keep this one's stamp too, but earlier releases did not. Their copies may move no weight.
			want, got := w.decide(records), w.decide(append(records, retry))
			if got.Support != want.Support || got.Opposition != want.Opposition {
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
