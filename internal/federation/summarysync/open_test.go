package summarysync

import (
	"testing"

	"example.org/entente/internal/testkit/knownissue"
)

func TestASummaryTakesBackNoReportThatCounted(t *testing.T) {
	r := newReplica(t)
	r.receive(6, 8)
	before := r.verdict(bridge)
	r.keep(r.opening(All, 0, 6))
	r.Look(key, r.known)
	after := r.verdict(bridge)
	knownissue.Shows(t, "summary-takes-back-harmless-news", before.Clear && !after.Clear, "the newest report gave %v, and with an older summary it is %v", before.Value, after.Value)
}
