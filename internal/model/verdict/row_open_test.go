package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

// The row has left out the first copy.
func TestARetryBesideARowQueuesNothing(t *testing.T) {
	m := plainMerge(t)
	closed, open := m.says("s1", "a", 3, "closed", 1, nil), m.says("s1", "a", 3, "open", 60, nil)
	open.Seq++
	records := []record.Record{closed, open, closed}
	err := m.fetch(records[:2])
	if m.beside = records[2:]; err != nil || m.decide(records).Hazard {
		t.Fatal(err, gist(m.decide(records)))
	}
	knownissue.Shows(t, "retry-looks-new-beside-a-summary", m.early().Rank > 0 && m.decide(records).Rank == 0, "beside the row it is queued for %v", m.early().Reasons.Names())
}
