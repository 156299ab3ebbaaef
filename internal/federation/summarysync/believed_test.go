package summarysync

import "testing"

// The piece leaves out a closure. Until the records come, that is all one with an origin that has none.
func TestAFalseSummaryIsLabelledAndThenFoundOut(t *testing.T) {
	r := newReplica(t)
	r.keep(lying(hideClosure, func() *Piece { return r.opening(All, 0, 6) }))
	r.Look(key, r.known)
	if v := r.verdict(roads[0]); !v.FromSummary {
		t.Errorf("it does not say what it rests on: %+v", v.Summary)
	}
	r.receive(0, 6)
	r.Look(key, r.known)
	if v := r.verdict(roads[0]); !v.Hazard || v.FromSummary {
		t.Errorf("with its records it is %+v", v.Summary)
	}
	if lie, err := r.compared(); err != nil || lie == nil || lie.Differences[0].Thing != roads[0] {
		t.Errorf("the comparison gives %+v, %v", lie, err)
	}
}
