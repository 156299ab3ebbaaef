package verdict

import (
	"cmp"
	"slices"
	"strings"

	"entente/internal/record"
)

// dropOutOfTurn is step 4.2's last part, for one issuer's bulletins from the highest teller down. A bulletin that
// is numbered below a warning, and was told after it, is an old one told late, or else the issuer has
// begun its numbering again. So it answers nothing, and queues the fact.
func (h *hearing) dropOutOfTurn(issued []bulletin) []bulletin {
	warns := func(b bulletin) bool { return h.values[b.telling].Sense.Warns() }
	if !slices.ContainsFunc(issued, warns) {
		return issued
	}
	type numbered struct {
		bulletin
		number uint64
	}
	serialOf := func(b bulletin) (string, numbered, bool) {
		series, number, ok := record.SerialOf(h.claims[b.telling].Ref)
		return series, numbered{b, number}, ok && !hasEdition(b)
	}
	highest, kept := map[string]numbered{}, issued[:0]
	var peers []bulletin
	for rest := issued; len(rest) > 0; {
		peers, rest = cutFunc(rest, func(a, b bulletin) bool { return a.teller == b.teller })
		for _, b := range peers {
			series, x, ok := serialOf(b)
			if top, known := highest[series]; ok && (!known || cmp.Or(cmp.Compare(top.number, x.number),
				h.values[b.telling].Compare(&h.values[top.telling]), strings.Compare(h.claims[b.telling].Ref, h.claims[top.telling].Ref)) < 0) {
				highest[series] = x
			}
		}
		for _, b := range peers {
			series, x, ok := serialOf(b)
			if top := highest[series]; ok && !warns(b) && warns(top.bulletin) && x.number < top.number &&
				h.horizonOf([]int32{b.telling}).lead(&h.eras, &h.entries[top.telling].span) > 0 {
				h.setOutOfTurn(b)
			} else {
				kept = append(kept, b)
			}
		}
	}
	return kept
}

// setOutOfTurn keeps in sight a replaced bulletin that may yet be its issuer's newest.
func (h *hearing) setOutOfTurn(b bulletin) {
	h.inputs[b.telling].Flags |= ArrivedLater
	h.speakAs(&h.notes[b.telling], b.teller)
	h.doubt(b.telling, ReasonUnheard)
}
