package summarysync

import (
	"errors"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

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
		if lie != nil || !errors.Is(err, ErrSilent) {
			t.Errorf("the comparison gives %v and %v", lie, err)
		}
		return nil
	})
}
