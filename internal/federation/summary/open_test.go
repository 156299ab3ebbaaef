package summary

import (
	"testing"

	"entente/internal/testkit/knownissue"
)

// The piece leaves out a closure. Until the records come, that is all one with an origin that has none.
func TestAFalseSummaryIsNotBelieved(t *testing.T) {
	r := newReplica(t)
	r.keep(lying(hideClosure, func() *Piece { return r.opening(All, 0, 6) }))
	r.Look(key, r.known)
	v := r.verdict(roads[0])
	knownissue.Shows(t, "false-summary-is-believed", v.Clear, "a road that its records close is %v", v.Value)
}

func TestASummaryTakesBackNoReportThatCounted(t *testing.T) {
	r := newReplica(t)
	r.receive(6, 8)
	before := r.verdict(bridge)
	r.keep(r.opening(All, 0, 6))
	r.Look(key, r.known)
	after := r.verdict(bridge)
	knownissue.Shows(t, "summary-takes-back-harmless-news", before.Clear && !after.Clear, "the newest report gave %v, and with an older summary it is %v", before.Value, after.Value)
}
