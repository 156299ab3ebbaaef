package summarysync

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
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

func TestASummaryThatLeavesOutOneOfTwoHazardsIsFoundOut(t *testing.T) {
	r, other := newReplica(t), policyOf(t, verdict.Source{Network: origin, Name: "thief"})
	const second = 1 // the first road's first report, which becomes another source's closure
	lying(func(h []record.Record) {
		crew := h[second].Teller
		h[second].Teller, h[second].Value = record.Intern(origin, "patrol", crew.Boot, crew.Authority, crew.Level), record.TextValue("closed")
	}, func() *Piece {
		r.keep(lying(hideClosure, func() *Piece { return r.signed(other, *r.opening(All, 0, 6)) }))
		r.receive(0, 6)
		r.Look(key, r.known)
		lie, err := r.compared()
		knownissue.Shows(t, "summary-leaves-out-a-second-hazard", lie == nil && err == nil, "the comparison gives %v and %v", lie, err)
		return nil
	})
}
