package verdict

import (
	"slices"
	"strings"
	"unsafe"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A Precedent is what steps 4.1 to 4.6 made of one fact's tellings. Those steps read no other claim, so
// they need not be taken again while the tellings stay the same. It holds all that they read, and is followed only if
// that is equal, so any precedent may be offered for any fact. It never changes.
type Precedent struct {
	terms    *terms
	rule     *treaty.Rule
	tellings []heardTelling

	// These name a telling by its place among those.
	standing []bulletin
	doubted  []int32
}

// A heardTelling is one telling before those steps, and after them.
type heardTelling struct {
	claim         Claim
	span          span
	crowded       bool
	anyValue      bool
	before, after Input
	note          note
}

// Bytes returns about how much memory the precedent holds, if there is one.
func (p *Precedent) Bytes() (n int) {
	if p == nil {
		return 0
	}
	for i := range p.tellings {
		c := &p.tellings[i].claim
		n += int(unsafe.Sizeof(heardTelling{})) + len(c.Ref) + len(c.Value.Text)
	}
	return n + len(p.standing)*int(unsafe.Sizeof(bulletin{}))
}

// Follow has the judge follow a precedent, which may be nil, where that fits, until it is told to stop.
// Stop returns the one that fitted the last fact, which may be new.
func (j *Judge) Follow(p *Precedent) (stop func() *Precedent) {
	j.now.precedent = &p
	return func() *Precedent {
		j.now.precedent = nil
		return p
	}
}

// recallBulletins is findBulletins, by way of a precedent if the evaluation keeps one.
func (h *evaluation) recallBulletins() {
	switch {
	case h.precedent == nil:
		h.findBulletins()
	case h.fits(*h.precedent):
		h.follow(*h.precedent)
	default:
		*h.precedent = h.setPrecedent()
	}
}

func (h *evaluation) fits(p *Precedent) bool {
	if p == nil || p.terms != h.terms || p.rule != h.rule || len(p.tellings) != len(h.tellings) {
		return false
	}
	for k, i := range h.tellings {
		if t, e := &p.tellings[k], &h.entries[i]; t.span != e.span || t.crowded != e.crowded || t.anyValue != e.anyValue || t.before != h.inputs[i] || t.claim != h.claims[i] {
			return false
		}
	}
	return true
}

func (h *evaluation) follow(p *Precedent) {
	for k, i := range h.tellings {
		h.inputs[i], h.notes[i] = p.tellings[k].after, p.tellings[k].note
	}
	h.room = append(h.room[:0], p.standing...)
	for k := range h.room {
		b := &h.room[k]
		b.telling, h.bulletins = h.tellings[b.telling], append(h.bulletins, b)
	}
	for _, k := range p.doubted {
		h.others = append(h.others, h.tellings[k])
	}
}

// setPrecedent is findBulletins. It returns nil if that needed an id, which a claim alone does not give.
func (h *evaluation) setPrecedent() *Precedent {
	p := &Precedent{terms: h.terms, rule: h.rule, tellings: make([]heardTelling, len(h.tellings))}
	tellings, places, doubted := slices.Clone(h.tellings), make([]int32, len(h.claims)), len(h.others)
	for k, i := range tellings {
		t := &p.tellings[k]
		t.claim, t.span, t.crowded, t.before, places[i] = h.claims[i], h.entries[i].span, h.entries[i].crowded, h.inputs[i], int32(k)
		t.anyValue = h.entries[i].anyValue
		t.claim.Ref, t.claim.Value.Text = strings.Clone(t.claim.Ref), strings.Clone(t.claim.Value.Text)
	}
	idOf, named := h.idOf, false
	h.idOf = func(i int) record.ID { named = true; return idOf(i) }
	h.findBulletins()
	if h.idOf = idOf; named {
		return nil
	}
	for k, i := range tellings {
		p.tellings[k].after, p.tellings[k].note = h.inputs[i], h.notes[i]
	}
	for k, b := range h.bulletins {
		p.standing = append(p.standing, *b)
		p.standing[k].telling = places[b.telling]
	}
	for _, i := range h.others[doubted:] {
		p.doubted = append(p.doubted, places[i])
	}
	return p
}
