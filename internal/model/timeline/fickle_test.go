package timeline_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// The stores came back from a power cut with slow wall clocks, so both places of the date fall in the new era.
func TestADatedRetryWithNoTokenOfItsEraIsFickle(t *testing.T) {
	seen := time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
	device := timeline.DeviceTimes{ObservedAt: seen, SentAt: seen.Add(time.Second), Accuracy: time.Second}
	arrival := timeline.Reading{Era: record.NewEra(seen.Add(-30*time.Minute), 1), Earliest: 60_000, Latest: 60_030}
	if stamp := timeline.Bracket(nil, arrival, device); stamp.MayPrecedeItsEra() || !timeline.Fickle(nil, device, stamp) {
		t.Errorf("its stamp is %+v, and it is not looked up as fickle", stamp)
	}
}
