package summary

import (
	"testing"

	"entente/internal/record"
	"entente/internal/testkit/knownissue"
	"entente/internal/verdict"
)

// The piece leaves out a closure. Only the policy that it was made under could say whether it may.
func TestASilenceIsFoundUnderAnotherPolicy(t *testing.T) {
	const closedRoad = 4
	r, other := newReplica(t), policyOf(t, verdict.Source{Network: origin, Name: "thief"})
	r.keep(lying(func(h []record.Record) { h[closedRoad] = h[1] }, func() *Piece { return r.signed(other, *r.opening(All, 0, 6)) }))
	r.receive(0, 6)
	r.Look(key, r.known)
	lie, err := r.compared()
	knownissue.Shows(t, "false-summary-not-found-out", lie == nil && err == nil, "the comparison gives %v, %v", lie, err)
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
