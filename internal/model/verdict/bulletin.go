package verdict

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A bulletin is one name and value, however many have told it.
type bulletin struct {
	place
	telling  int32 // the one that times it
	span           // that telling's, but see addRetold
	teller   int8  // the highest class that told it
	issuer   treaty.Issuer
	listed   bool
	networks []string // that told it, if the policy has overlaps

	retold   bool // it is no bulletin, but a later telling of one that may have been taken back
	insisted bool // by a witness that has told another value too, and none since
	disputed bool // it would lift a bulletin of its name that its teller cannot take back
	ended    bool // by a later one, in the step in hand
	outrun   bool // an earlier name of its series is left too, and was provably told later
	out      bool // it is a last word of its series, and has lost its vote
}

func hasEdition(b bulletin) bool { return b.edition != record.Edition{} }

// countBulletins is step 4. It reads exact stamps.
func (h *hearing) countBulletins(lends loan) {
	slices.SortFunc(h.tellings, h.byTelling)
	h.bulletins = h.bulletins[:0]
	var named, same []int32
	for rest := h.tellings; len(rest) > 0; {
		named, rest = h.cut(rest, func(a, b *Claim) bool { return a.Ref == b.Ref })
		from := len(h.bulletins)
		for more := named; len(more) > 0; {
			same, more = cutFunc(more, func(a, b int32) bool { return h.byMessage(a, b) == 0 })
			h.bulletins = append(h.bulletins, h.bulletinOf(same))
		}
		if len(h.bulletins) > from+1 && h.claims[named[0]].feed() == "" {
			h.addRetold(named, from)
		}
	}
	slices.SortFunc(h.bulletins, func(a, b bulletin) int { return strings.Compare(a.issuer.Prefix, b.issuer.Prefix) })
	var issued []bulletin
	for rest, issuer := h.bulletins, int32(1); len(rest) > 0; issuer++ {
		issued, rest = cutFunc(rest, func(a, b bulletin) bool { return a.issuer.Prefix == b.issuer.Prefix })
		if len(issued) > 1 || len(h.policy.overlaps) > 0 {
			for k, b := range issued {
				issued[k].place, h.notes[b.telling].issuer = placeOf(h.claims[b.telling].Ref), issuer
			}
			issued = h.dropUnvouched(h.dropOutdated(issued))
		}
		for _, b := range issued {
			h.lend(b, lends)
			h.stand(b, issuer)
		}
	}
}

// dropOutdated is steps 4.3 to 4.6, for one issuer's bulletins.
func (h *hearing) dropOutdated(issued []bulletin) []bulletin {
	var listings []bulletin
	for _, b := range issued {
		if isListed(b) {
			listings = append(listings, b)
		}
	}
	if issued = h.lastWords(slices.DeleteFunc(issued, isListed)); listings == nil {
		return issued
	}
	slices.SortStableFunc(issued, func(a, b bulletin) int { return cmp.Compare(b.teller, a.teller) })
	return h.dropRelisted(listings, issued)
}

// isUnvouched reports whether a bulletin gives no warning, and has no credible teller. Anyone can name an issuer.
func (h *hearing) isUnvouched(b bulletin) bool {
	return h.values[b.telling].Sense == treaty.Clear && int(b.teller) < h.rule.CredibleClass
}

// dropUnvouched is step 4.7: such a bulletin casts no vote against a warning of its issuer that a credible teller has passed on.
func (h *hearing) dropUnvouched(issued []bulletin) []bulletin {
	if !slices.ContainsFunc(issued, func(b bulletin) bool { return h.warns(b) && int(b.teller) >= h.rule.CredibleClass }) {
		return issued
	}
	return slices.DeleteFunc(issued, func(b bulletin) bool {
		if h.isUnvouched(b) {
			h.setOutOfTurn(b)
		}
		return h.isUnvouched(b)
	})
}

func (h *hearing) byMessage(x, y int32) int {
	if c := strings.Compare(h.claims[x].Ref, h.claims[y].Ref); c != 0 {
		return c
	}
	return h.values[x].Compare(&h.values[y])
}

func (h *hearing) byTelling(x, y int32) int {
	if c := h.byMessage(x, y); c != 0 {
		return c
	}
	a, b := &h.claims[x], &h.claims[y]
	if c := cmp.Or(cmp.Compare(a.Stamp.Era, b.Stamp.Era), strings.Compare(a.Teller.Network, b.Teller.Network)); c != 0 {
		return c
	}
	return h.byEnd(x, y, 1)
}

// byName breaks a tie between two inputs in the same way on every node.
func (f *fact) byName(x, y int32) int {
	a, b := &f.claims[x], &f.claims[y]
	if a.Marks|b.Marks != 0 { // a row has no boots, but is in this order
		return cmp.Or(strings.Compare(a.Teller.Network, b.Teller.Network), count(a.Marks == 0)-count(b.Marks == 0), cmp.Compare(x, y))
	}
	if c := cmp.Or(record.CompareTellers(a.Teller, b.Teller), cmp.Compare(a.Seq, b.Seq)); c != 0 {
		return c
	}
	idA, idB := f.idOf(int(x)), f.idOf(int(y))
	return bytes.Compare(idA[:], idB[:])
}

// bulletinOf is step 4.1, for the sorted tellings of one name and value.
func (h *hearing) bulletinOf(tellings []int32) bulletin {
	b := bulletin{telling: tellings[0]}
	for _, i := range tellings {
		held, x := &h.entries[b.telling], &h.entries[i]
		if held.era != x.era && past(h.eras.floor(held.era, held.latest, x.era), &x.span) > 0 {
			b.telling = i
		}
		b.teller = max(b.teller, h.inputs[i].Class)
		if network := h.claims[i].Teller.Network; len(h.policy.overlaps) > 0 && !slices.Contains(b.networks, network) {
			b.networks = append(b.networks, network)
		}
	}
	b.span = h.entries[b.telling].span
	b.issuer, b.listed = h.terms.IssuerOf(h.claims[b.telling].Ref)
	h.inputs[b.telling].Role, h.inputs[b.telling].Class = RoleReplaced, int8(b.issuer.Class)
	return b
}

// doubtRetimed keeps in sight a revoked telling that may be the first of a bulletin which still stands. An echo
// times that bulletin now, so it may seem to have answered a warning or a restriction that is the newer.
func (h *hearing) doubtRetimed() {
	type message struct {
		name  string
		value record.Value
	}
	messageOf := func(i int32) message { return message{h.claims[i].Ref, h.values[i].Value} }
	stands, atRisk := map[message]int32{}, false
	for _, i := range h.live {
		if kind := h.entries[i].kind; kind == report || kind == telling || kind == unheard {
			h.readValue(i)
			atRisk = atRisk || h.values[i].Sense.Warns() && !h.agrees(i, &h.shown) || h.restricts(i)
			if kind == telling && h.inputs[i].Role == RoleWithdrawal {
				stands[messageOf(i)] = i
			}
		}
	}
	for _, i := range h.counted {
		if h.entries[i].kind == telling {
			stands[messageOf(i)] = i
		}
	}
	for _, i := range h.untold {
		echo, told := stands[messageOf(i)]
		if n := &h.notes[i]; atRisk && told && h.eras.lead(&n.span, &h.notes[echo].span) == 0 {
			n.retimes = true
			h.doubt(i, when(n.reason == 0, ReasonRevoked))
		}
	}
}

// stand makes a bulletin its issuer's claim.
func (h *hearing) stand(b bulletin, issuer int32) {
	i := b.telling
	if h.values[i].Sense == treaty.NoValue {
		h.inputs[i].Role = RoleWithdrawal
		return
	}
	n := &h.notes[i]
	n.issuer, n.member, n.confidence = issuer, 0, 100
	h.speakAs(n, h.inputs[i].Class)
	// Anyone can name an issuer, so it takes a credible teller to answer a hazard in that name.
	n.credible = n.credible && (int(b.teller) >= h.rule.CredibleClass || h.values[i].Sense == treaty.Hazard)
	h.inputs[i].Role, h.counted = RoleSetAside, append(h.counted, i)
	if !b.listed {
		n.voice = b.teller
		h.doubt(i, ReasonUnlistedIssuer)
	} else if b.outrun {
		h.inputs[i].Flags, n.mayHold = h.inputs[i].Flags|ArrivedLater, h.warns(b)
		h.doubt(i, ReasonUnheard)
	}
}
