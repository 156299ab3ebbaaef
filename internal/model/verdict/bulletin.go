package verdict

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A bulletin is one name and value, however many have told it.
type bulletin struct {
	place
	seriesKey uint64 // a hash of its series
	name      int32  // numbered within the fact
	telling   int32  // the one that times it
	span             // that telling's, but see addRetold
	teller    int8   // the highest class that told it
	issuer    treaty.Issuer
	listed    bool
	basis     record.Basis // of a listing
	turn      int          // its place among its issuer's, from the newest down
	networks  []string     // that told it, if the policy has overlaps

	retold   bool // it is no bulletin, but a later telling of one that may have been taken back
	insisted bool // by a witness that has told another value too, and none since
	disputed bool // it would lift a bulletin of its name that its teller cannot take back
	gravest  bool // of a name that has several values, and it withholds
	unproven bool // it is that, and no later name has ended it
	ended    bool // by a later one, in the step in hand
	outrun   bool // what may be an earlier message of its series is left too, and was provably told later
	out      bool // it is a last word of its series, and has lost its vote
}

func hasEdition(b *bulletin) bool { return b.edition != record.Edition{} }

// findBulletins is steps 4.1 to 4.6, which leave the bulletins that stand. They read exact stamps.
func (h *evaluation) findBulletins() {
	markers := markerRule{h}.takeMarkers()
	h.sortTellings(h.tellings)
	// Each telling makes a bulletin or is retold, so these never move.
	h.bulletins, h.room = h.bulletins[:0], slices.Grow(h.room[:0], 2*len(h.tellings))
	for named := range h.runs(h.tellings, sameName) {
		from := len(h.bulletins)
		for same := range runsOf(named, h.sayTheSame) {
			b := h.addBulletin(same)
			if b.name = int32(from); len(h.bulletins) == from+1 {
				b.issuer, b.listed = h.terms.IssuerOf(h.claims[b.telling].Ref)
			} else {
				b.issuer, b.listed = h.bulletins[from].issuer, h.bulletins[from].listed
			}
			h.inputs[b.telling].Role, h.inputs[b.telling].Class = RoleReplaced, int8(b.issuer.Class)
		}
		if len(h.bulletins) > from+1 && h.claims[named[0]].feed() == "" {
			h.addRetold(named, from)
		}
	}
	if len(h.bulletins) > 1 || len(h.policy.overlaps) > 0 || markers != nil {
		h.placeAll()
	}
	if markers != nil {
		markerRule{h}.weighMarkers(markers)
	}
	slices.SortFunc(h.bulletins, h.byIssuer)
	left := h.bulletins[:0]
	issuer, last := int32(0), ""
	for issued := range runsOf(h.bulletins, func(a, b *bulletin) bool { return h.byIssuer(a, b) == 0 }) {
		if issuer == 0 || issued[0].issuer.Prefix != last {
			issuer, last = issuer+1, issued[0].issuer.Prefix
		}
		for _, b := range issued {
			h.notes[b.telling].issuer = issuer
		}
		if len(issued) > 1 || len(h.policy.overlaps) > 0 {
			issued = h.dropUnvouched(h.dropOutdated(issued))
		}
		left = append(left, issued...)
	}
	h.bulletins = left
	h.withdrawLeavers()
}

// byIssuer brings together the bulletins that can end each other.
func (h *evaluation) byIssuer(a, b *bulletin) int {
	if c := strings.Compare(a.issuer.Prefix, b.issuer.Prefix); c != 0 {
		return c
	}
	return cmp.Compare(h.claims[a.telling].scope(), h.claims[b.telling].scope())
}

// placeAll gives each bulletin its place, while those of one name are together.
func (h *evaluation) placeAll() {
	for k, b := range h.bulletins {
		if first := h.bulletins[b.name]; int32(k) != b.name {
			b.place, b.seriesKey, b.basis = first.place, first.seriesKey, first.basis
		} else {
			b.place = h.placeOf(h.claims[b.telling].Ref)
			if b.seriesKey = xxh3.HashString(b.series); isListed(b) {
				b.basis = record.BasisOf(h.claims[b.telling].Ref)
			}
		}
	}
}

// placeOf remembers the places of feeds' editions, which are dear to read, and which all of a feed's facts have in common.
func (f *fact) placeOf(name string) place {
	const most, longest = 2048, 128
	p, known := f.editions[name]
	if known {
		return p
	}
	if p = placeOf(name); p.edition.OfFeed() && len(name) <= longest {
		if f.editions == nil || len(f.editions) == most {
			f.editions = map[string]place{}
		}
		name = strings.Clone(name)
		p.series = name[:len(p.series)]
		p.edition.Series = p.series
		f.editions[name] = p
	}
	return p
}

func sameName(a, b *Claim) bool { return a.Ref == b.Ref && a.scope() == b.scope() }

func (h *evaluation) sayTheSame(x, y int32) bool { return h.values[x].Compare(&h.values[y]) == 0 }

func (f *fact) hashName(i int32) uint64 { return xxh3.HashString(f.claims[i].Ref) }

// sortTellings brings those of each name together, by value and era, and then from the first.
func (h *evaluation) sortTellings(tellings []int32) { h.group(tellings, h.hashName, h.byTelling) }

// dropOutdated is steps 4.3 to 4.6, for one issuer's bulletins.
func (h *evaluation) dropOutdated(issued []*bulletin) []*bulletin {
	var listings []*bulletin
	for _, b := range issued {
		if isListed(b) {
			listings = append(listings, b)
		}
	}
	if issued = h.lastWords(slices.DeleteFunc(issued, isListed)); listings == nil {
		return issued
	}
	slices.SortStableFunc(issued, func(a, b *bulletin) int {
		return cmp.Or(cmp.Compare(b.teller, a.teller), count(h.needsReading(b))-count(h.needsReading(a)))
	})
	return h.dropRelisted(listings, issued)
}

// isUnvouched reports whether a bulletin gives no warning, and has no credible teller. Anyone can name an issuer.
func (h *evaluation) isUnvouched(b *bulletin) bool {
	return h.values[b.telling].Sense == treaty.Clear && int(b.teller) < h.rule.CredibleClass
}

// dropUnvouched is step 4.7: such a bulletin casts no vote against a warning of its issuer that a credible teller has passed on.
func (h *evaluation) dropUnvouched(issued []*bulletin) []*bulletin {
	if !slices.ContainsFunc(issued, func(b *bulletin) bool { return h.warns(b) && int(b.teller) >= h.rule.CredibleClass }) {
		return issued
	}
	return slices.DeleteFunc(issued, func(b *bulletin) bool {
		if h.isUnvouched(b) {
			h.setOutOfTurn(b)
		}
		return h.isUnvouched(b)
	})
}

// A message is what the tellings of one bulletin have in common.
type message struct {
	name  string
	value record.Value
}

func (h *evaluation) messageOf(i int32) message { return message{h.claims[i].Ref, h.values[i].Value} }

func (h *evaluation) byMessage(x, y int32) int {
	if c := strings.Compare(h.claims[x].Ref, h.claims[y].Ref); c != 0 {
		return c
	}
	if a, b := h.claims[x].scope(), h.claims[y].scope(); a != b {
		return cmp.Compare(a, b)
	}
	return h.values[x].Compare(&h.values[y])
}

func (h *evaluation) byTelling(x, y int32) int {
	if c := h.byMessage(x, y); c != 0 {
		return c
	} else if a, b := &h.claims[x], &h.claims[y]; h.entries[x].era != h.entries[y].era {
		return cmp.Or(cmp.Compare(a.Stamp.Era, b.Stamp.Era), strings.Compare(h.eras.at(h.entries[x].era).Network, h.eras.at(h.entries[y].era).Network))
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

func (h *evaluation) newBulletin(telling int32) *bulletin {
	h.room = append(h.room, bulletin{telling: telling, span: h.entries[telling].span})
	h.bulletins = append(h.bulletins, &h.room[len(h.room)-1])
	return &h.room[len(h.room)-1]
}

// addBulletin is step 4.1, for the sorted tellings of one name and value.
func (h *evaluation) addBulletin(tellings []int32) *bulletin {
	b := h.newBulletin(tellings[0])
	for _, i := range tellings {
		held, x := &h.entries[b.telling], &h.entries[i]
		if held.era != x.era && past(h.eras.floor(held.era, held.latest, x.era), &x.span) > 0 {
			b.telling = i
		}
		b.teller = max(b.teller, h.inputs[i].Class)
		if network := h.eras.at(x.era).Network; len(h.policy.overlaps) > 0 && !slices.Contains(b.networks, network) {
			b.networks = append(b.networks, network)
		}
	}
	b.span = h.entries[b.telling].span
	return b
}

// doubtRetimed keeps in sight a revoked telling that may be the first of a bulletin which still stands. An echo
// times that bulletin now, so it may seem to have answered a warning or a restriction that is the newer.
func (h *evaluation) doubtRetimed() {
	stands, atRisk := map[message]int32{}, false
	for _, i := range h.live {
		if kind := h.entries[i].kind; kind == report || kind == telling || kind == unheard {
			h.readValue(i)
			atRisk = atRisk || h.values[i].Sense.Warns() && !h.agrees(i, &h.shown) || h.restricts(i)
			if kind == telling && h.inputs[i].Role == RoleWithdrawal {
				stands[h.messageOf(i)] = i
			}
		}
	}
	for _, i := range h.counted {
		if h.entries[i].kind == telling {
			stands[h.messageOf(i)] = i
		}
	}
	for _, i := range h.untold {
		echo, told := stands[h.messageOf(i)]
		if n := &h.notes[i]; atRisk && told && h.eras.lead(&n.span, &h.notes[echo].span) == 0 {
			n.retimes = true
			h.doubt(i, when(n.reason == 0, ReasonRevoked))
		}
	}
}

// stand makes a bulletin its issuer's claim.
func (h *evaluation) stand(b *bulletin) {
	i := b.telling
	if h.values[i].Sense == treaty.NoValue {
		h.inputs[i].Role = RoleWithdrawal
		return
	}
	n := &h.notes[i]
	n.member, n.confidence = 0, 100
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
