package verdict

import (
	"cmp"
	"slices"
	"strings"

	"entente/internal/record"
	"entente/internal/treaty"
)

// dropOutOfTurn is step 4.2's last part, for one issuer's bulletins from the highest teller down. A bulletin that
// is numbered below one that it would lift, and was told after it, is an old one told late, or else the issuer has
// begun its numbering again. So it answers nothing, and queues the fact.
func (h *hearing) dropOutOfTurn(issued []bulletin) []bulletin {
	if len(issued) < 2 {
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
			if top := highest[series]; ok && h.wouldLift(b, top.bulletin) && x.number < top.number &&
				h.horizonOf([]int32{b.telling}).lead(&h.eras, &h.entries[top.telling].span) > 0 {
				h.setOutOfTurn(b)
			} else {
				kept = append(kept, b)
			}
		}
	}
	return kept
}

// dropBelowCredible is dropOutOfTurn for the bulletins of a higher teller than the newest's, by serial or by edition.
// A teller's class is no sign of which is the issuer's newer word, once both tellers are credible.
func (h *hearing) dropBelowCredible(issued []bulletin) []bulletin {
	if len(issued) < 2 || issued[0].teller == issued[len(issued)-1].teller {
		return issued
	}
	type series struct {
		name     string
		editions bool
	}
	type placed struct {
		bulletin
		number uint64
	}
	place := func(b bulletin) (series, placed, bool) {
		if hasEdition(b) {
			return series{b.edition.Series, true}, placed{b, 0}, true
		}
		name, number, ok := record.SerialOf(h.claims[b.telling].Ref)
		return series{name, false}, placed{b, number}, ok
	}
	newer := func(x, y placed) int {
		return cmp.Or(cmp.Compare(x.number, y.number), count(x.edition.Revises(y.edition))-count(y.edition.Revises(x.edition)))
	}
	newest := map[series]placed{}
	for _, b := range issued {
		s, x, ok := place(b)
		if top, known := newest[s]; ok && int(b.teller) >= h.rule.CredibleClass && (!known || cmp.Or(newer(top, x),
			h.values[b.telling].Compare(&h.values[top.telling]), strings.Compare(h.claims[b.telling].Ref, h.claims[top.telling].Ref)) < 0) {
			newest[s] = x
		}
	}
	return slices.DeleteFunc(issued, func(b bulletin) bool {
		s, x, ok := place(b)
		top, known := newest[s]
		late := ok && known && b.teller > top.teller && h.wouldLift(b, top.bulletin) && newer(top, x) > 0 &&
			h.horizonOf([]int32{b.telling}).lead(&h.eras, &h.entries[top.telling].span) > 0
		if late {
			h.setOutOfTurn(b)
		}
		return late
	})
}

// dropUnnumbered ends step 4.2. A name with neither edition nor serial does not show that its bulletin is new,
// and nor does the time of its telling. So such an all-clear answers no other bulletin's warning, and queues the fact.
func (h *hearing) dropUnnumbered(issued []bulletin) []bulletin {
	warns := func(b bulletin) bool { return h.values[b.telling].Sense.Warns() }
	if len(issued) < 2 || !slices.ContainsFunc(issued, warns) {
		return issued
	}
	warned := map[string]bool{}
	for _, b := range issued {
		warned[h.claims[b.telling].Ref] = warned[h.claims[b.telling].Ref] || warns(b)
	}
	unnumbered := func(b bulletin) bool {
		_, _, numbered := record.SerialOf(h.claims[b.telling].Ref)
		return h.values[b.telling].Sense == treaty.Clear && !numbered && !hasEdition(b) && !warned[h.claims[b.telling].Ref]
	}
	if !slices.ContainsFunc(issued, unnumbered) {
		return issued
	}
	standing := h.dropReplaced(slices.DeleteFunc(slices.Clone(issued), unnumbered))
	var kept, peers []bulletin
	for rest := issued; len(rest) > 0; {
		peers, rest = cutFunc(rest, func(a, b bulletin) bool { return a.teller == b.teller })
		var warnings []int32
		for _, b := range standing {
			if warns(b) && int(b.teller) >= min(int(peers[0].teller), h.rule.CredibleClass) {
				warnings = append(warnings, b.telling)
			}
		}
		later := h.horizonOf(warnings)
		for _, b := range peers {
			if len(warnings) > 0 && unnumbered(b) && later.lead(&h.eras, &h.entries[b.telling].span) == 0 {
				h.setOutOfTurn(b)
			} else {
				kept = append(kept, b)
			}
		}
	}
	return kept
}

// wouldLift reports whether x is no warning, and y is a warning or a more cautious clear value, such as "restricted".
func (h *hearing) wouldLift(x, y bulletin) bool {
	a, b := &h.values[x.telling], &h.values[y.telling]
	return !a.Sense.Warns() && (b.Sense.Warns() || a.Sense == treaty.Clear && b.Sense == treaty.Clear && b.Compare(a) < 0)
}

// setOutOfTurn keeps in sight a replaced bulletin that may yet be its issuer's newest.
func (h *hearing) setOutOfTurn(b bulletin) {
	h.inputs[b.telling].Flags |= ArrivedLater
	h.speakAs(&h.notes[b.telling], b.teller)
	h.doubt(b.telling, ReasonUnheard)
}
