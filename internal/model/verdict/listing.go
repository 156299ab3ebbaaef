package verdict

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A listing is what an imported list says of a fact. Its stamp is the age of its row, which says nothing
// of which list is the newer. So only its feed's own numbering orders it, whoever loaded the list.

// isOwnListing reports whether a claim is a listing of an authority's own feed, and no entry of a row.
func (j *Judge) isOwnListing(i int32) bool {
	return j.isImported(i) && j.now.standings[i]&isLister != 0
}

// isListing reports whether a claim or an entry is a listing, of an own feed or an outside one.
func (h *evaluation) isListing(i int32) bool {
	c := &h.claims[i]
	return c.feed() != "" || c.Lineage == FirstHand && (h.standings[i]&isLister != 0 || c.Marks&wasListed != 0)
}

// listsAnEnd reports whether a claim or an entry is a listing that gives no warning, and states an end.
func (h *evaluation) listsAnEnd(i int32) bool {
	return h.claims[i].Until != 0 && h.isListing(i) && !h.rule.Sense(h.claims[i].Value).Warns()
}

// isImported is isOwnListing, but is also true of what earlier releases imported.
func (j *Judge) isImported(i int32) bool {
	return j.now.standings[i]&isImporter != 0 && j.claims[i].Lineage == FirstHand && j.claims[i].Marks == 0
}

// isOwnDoubt reports whether a claim is a doubt of an authority's own feed, and no entry of a row.
func (j *Judge) isOwnDoubt(i int32) bool {
	c := &j.claims[i]
	return j.now.standings[i]&isLister != 0 && c.Lineage == Doubt && c.Marks == 0 && c.edition().Series == ""
}

// replaceRelisted is step 3.7. It adds the claims that it looks at to the odd ones.
func (j *Judge) replaceRelisted() {
	j.own = j.own[:0]
	for n := range j.claims {
		i := int32(n)
		if !j.isImported(i) && !j.isOwnDoubt(i) || j.now.standings[i]&isRevoked != 0 {
			continue
		}
		if j.inputs[i].Role == RoleSetAside { // no step has had a reason to look at it
			j.inputs[i].Role, j.odd = undecided, append(j.odd, i)
		}
		if role := j.inputs[i].Role; role == undecided || role == RoleReplaced {
			j.own = append(j.own, i)
		}
	}
	byFeed := func(x, y int32) int {
		a, b := j.claims[x].Teller, j.claims[y].Teller
		mine, _, _ := record.FeedOf(a)
		theirs, _, _ := record.FeedOf(b)
		return cmp.Or(cmp.Compare(j.claims[x].Place(), j.claims[y].Place()),
			strings.Compare(a.Network, b.Network), strings.Compare(a.Authority, b.Authority), strings.Compare(mine, theirs))
	}
	slices.SortFunc(j.own, func(x, y int32) int { return cmp.Or(byFeed(x, y), cmp.Compare(j.revision(y), j.revision(x))) })
	for feed := range runsOf(j.own, func(x, y int32) bool { return byFeed(x, y) == 0 }) {
		j.told = j.told[:0] // the newest listing of each level, and any older one of a later era
		for _, x := range feed {
			if slices.ContainsFunc(j.told, func(y int32) bool {
				return j.revision(y) > j.revision(x) && j.mayHaveSeen(y, x) && j.policy.MayRelist(j.kind, j.attribute, j.claims[y].Teller, j.claims[x].Teller)
			}) {
				j.inputs[x].Role, j.entries[x].doubt = RoleReplaced, 0
				j.inputs[x].Flags &= Twin
			}
			sameLevel := func(y int32) bool { return j.claims[y].Teller.Level == j.claims[x].Teller.Level && j.mayHaveSeen(y, x) }
			if j.isOwnListing(x) && j.entries[x].lag == 0 && j.claims[x].confidence() == 100 && j.now.standings[x]&isUnmapped == 0 && !slices.ContainsFunc(j.told, sameLevel) {
				j.told = append(j.told, x)
			}
		}
		doubts := slices.DeleteFunc(slices.Clone(feed), func(i int32) bool { return !j.isOwnDoubt(i) || j.inputs[i].Role != undecided })
		feed = slices.DeleteFunc(feed, j.isOwnDoubt)
		j.flagStranded(feed)
		j.findConfirmed(doubts, feed)
	}
}

// findConfirmed ties each of a feed's open doubts to the newest listing that is left with its value.
func (j *Judge) findConfirmed(doubts, feed []int32) {
	if len(doubts) == 0 {
		return
	}
	saying := map[record.Value][]int32{}
	for _, x := range feed {
		if value := j.rule.Read(j.claims[x].Value).Value; j.inputs[x].Role == undecided {
			saying[value] = append(saying[value], x)
		}
	}
	for _, i := range doubts {
		if listings := saying[j.rule.Read(j.claims[i].Value).Value]; len(listings) > 0 {
			j.entries[i].toListing = slices.MaxFunc(listings, func(x, y int32) int { return cmp.Or(cmp.Compare(j.revision(x), j.revision(y)), j.byName(x, y)) }) - i
		}
	}
}

// flagStranded keeps in sight each of a feed's withdrawals whose class was too low to end a clear value.
func (j *Judge) flagStranded(feed []int32) {
	stands := uint64(math.MaxUint64)
	for _, x := range feed {
		if j.inputs[x].Role == undecided && j.now.standings[x]&isUnmapped == 0 && j.rule.Sense(j.claims[x].Value) == treaty.Clear {
			stands = j.revision(x)
		}
	}
	for _, y := range feed {
		if in := &j.inputs[y]; in.Role == undecided && j.claims[y].Value.Kind == record.Withdrawn && j.revision(y) > stands && j.now.standings[y]&isUnmapped == 0 {
			in.Role, in.Flags, j.entries[y].doubt = RoleReplaced, in.Flags|ArrivedLater, ArrivedLater
		}
	}
}

// mayHaveSeen reports whether y's import could have seen x. One of a later era has a lower
// revision only if its own import did not see y, as when that was lost and has been handed back.
func (j *Judge) mayHaveSeen(y, x int32) bool {
	return j.revision(x) == 0 || j.claims[y].Stamp.Era >= j.claims[x].Stamp.Era
}

// revision is above 0 for a listing or a doubt, and 0 for what an earlier release imported.
func (j *Judge) revision(i int32) uint64 {
	return when(j.now.standings[i]&isLister != 0, 1+record.Revision(j.claims[i].Seq))
}

// MayRelist reports whether, under every treaty that has been in force, y is credible for an attribute or of as high a class as x.
func (p *Policy) MayRelist(kind, attribute string, y, x *record.Teller) bool {
	mayNot := func(t *terms) bool {
		return int(t.standing(y).class()) < min(int(t.standing(x).class()), t.Rule(kind, attribute).CredibleClass)
	}
	return !mayNot(p.terms) && !slices.ContainsFunc(p.past, mayNot)
}

func isListed(b *bulletin) bool { return b.edition.OfFeed() }

// dropRelisted is steps 4.5 and 4.6, for one issuer's listings, and those of its other bulletins that are left.
func (h *evaluation) dropRelisted(listings, others []*bulletin) []*bulletin {
	slices.SortFunc(listings, func(a, b *bulletin) int {
		if c := b.edition.Compare(a.edition); c != 0 {
			return c
		}
		return cmp.Or(count(h.withdraws(b))-count(h.withdraws(a)), h.byMessage(a.telling, b.telling))
	})
	listings = h.dropUnseen(listings)
	newest := newEnders()
	alike := func(a, b *bulletin) bool {
		return a.edition.Series == b.edition.Series && a.teller == b.teller && a.basis == b.basis &&
			h.claims[a.telling].Teller == h.claims[b.telling].Teller && h.withdraws(a) == h.withdraws(b)
	}
	for k, y := range listings {
		if y.turn = k; k > 0 && alike(listings[k-1], y) {
			continue // it can lead nothing that the newer one does not
		}
		newest.add(record.Folder(y.edition.Series), y)
		h.addEnder(newest, y)
	}
	// The stamps show that x, which is the graver, is also the later, whatever the names say.
	spared := func(x, y *bulletin) bool {
		return h.values[x.telling].Graver(&h.values[y.telling]) && h.eras.lead(&h.entries[x.telling].span, &h.entries[y.telling].span) > 0
	}
	others = slices.DeleteFunc(others, func(x *bulletin) bool {
		name := h.claims[x.telling].Ref
		y, found := h.newestOver(newest, record.Folder(name), x)
		return found && (record.IsLoaded(name) || hasEdition(x) && y.edition.Compare(x.edition) >= 0) && !spared(x, y)
	})
	var kept []*bulletin
	for peers := range runsOf(others, func(a, b *bulletin) bool { return a.teller == b.teller && h.needsReading(a) == h.needsReading(b) }) {
		h.later.reset()
		for _, y := range listings {
			if e := &h.entries[y.telling]; y.teller >= peers[0].teller && !h.withdraws(y) && (y.basis != record.Unread || !h.needsReading(peers[0])) {
				h.later.add(e.era, e.earliest)
			}
		}
		for _, x := range peers {
			if h.later.lead(&h.eras, &h.entries[x.telling].span) == 0 {
				kept = append(kept, x)
			}
		}
	}
	for _, x := range listings {
		y, _ := h.newestOver(newest, x.edition.Series, x)
		abroad := h.claims[x.telling].Teller.Network != h.claims[y.telling].Teller.Network
		if y.edition == x.edition && (!h.withdraws(y) || h.rule.Lifts(h.claims[y.telling].Value, h.claims[x.telling].Value) || !h.values[y.telling].Graver(&h.values[x.telling])) || abroad && spared(x, y) &&
			!h.hasEnded(newest, x, &h.entries[x.telling].span) {
			kept = append(kept, x)
		}
	}
	return h.dropUnread(h.dropStranded(kept))
}

// The newest listing may be of a row whose time lies long before its list's, and so spare what was ended before it.
// Two more listings of a series are therefore asked: the newest of a claim's own network, and the newest withdrawal.

// addEnder takes listings from the newest down.
func (h *evaluation) addEnder(enders enders, y *bulletin) {
	enders.add(y.edition.Series, y)
	if enders.add(y.edition.Series+"\x00"+h.claims[y.telling].Teller.Network, y); h.values[y.telling].Sense == treaty.NoValue {
		enders.add(y.edition.Series+"\x00", y)
	}
}

// hasEnded reports whether one of those is a later edition than a listing or a doubt, and does not spare it.
func (h *evaluation) hasEnded(enders enders, x *bulletin, at *span) bool {
	own, spoke := h.newestOver(enders, x.edition.Series+"\x00"+h.claims[x.telling].Teller.Network, x)
	null, withdrew := h.newestOver(enders, x.edition.Series+"\x00", x)
	return spoke && own.edition.Revises(x.edition) || withdrew && null.edition.Revises(x.edition) && h.eras.lead(at, &h.entries[null.telling].span) == 0
}

// dropStranded is the end of step 4.6, for the listings that are left from the newest down. A withdrawal
// that has not ended a clear value of its feed, of its own edition or an earlier one, is kept in sight.
func (h *evaluation) dropStranded(kept []*bulletin) []*bulletin {
	isNull := func(b *bulletin) bool { return isListed(b) && h.values[b.telling].Sense == treaty.NoValue }
	if !slices.ContainsFunc(kept, isNull) {
		return kept
	}
	oldest := map[string]record.Edition{}
	for _, b := range kept {
		if isListed(b) && h.values[b.telling].Sense == treaty.Clear {
			oldest[b.edition.Series] = b.edition
		}
	}
	return slices.DeleteFunc(kept, func(b *bulletin) bool {
		stands, found := oldest[b.edition.Series]
		stranded := found && isNull(b) && !stands.Revises(b.edition)
		if stranded {
			h.setOutOfTurn(b)
		}
		return stranded
	})
}

// leaders are, for each series or folder, the listings that have a higher teller than all newer ones.
type leaders map[string][]*bulletin

// add takes listings from the newest down.
func (l leaders) add(key string, y *bulletin) {
	if all := l[key]; len(all) == 0 || y.teller > all[len(all)-1].teller {
		l[key] = append(all, y)
	}
}

// over returns the newest whose teller is of a class or higher.
func (l leaders) over(key string, class int) (*bulletin, bool) {
	for _, y := range l[key] {
		if int(y.teller) >= class {
			return y, true
		}
	}
	return nil, false
}

// standingListings returns, by series, the listings of outside feeds that step 4 has left in a scope, each with its teller class.
// It also returns the enders among all their tellings.
func (h *evaluation) standingListings(scope uint8) (map[string][]*bulletin, enders) {
	tellers, standing := map[message]int8{}, map[string][]*bulletin{}
	var all []*bulletin
	for _, i := range slices.Sorted(slices.Values(h.tellings)) {
		if e := h.claims[i].edition(); e.Series != "" && h.claims[i].scope() == scope {
			all = append(all, &bulletin{telling: i, place: place{edition: e}, basis: record.BasisOf(h.claims[i].Ref)})
			tellers[h.messageOf(i)] = max(tellers[h.messageOf(i)], h.standings[i].class())
		}
	}
	for _, b := range all {
		b.teller = tellers[h.messageOf(b.telling)]
	}
	slices.SortFunc(all, func(a, b *bulletin) int {
		return cmp.Or(b.edition.Compare(a.edition), cmp.Compare(b.teller, a.teller), h.byMessage(a.telling, b.telling))
	})
	enders := newEnders()
	for k, y := range all {
		y.turn = k
		role := h.inputs[y.telling].Role
		if role == RoleSetAside || role == RoleWithdrawal {
			standing[y.edition.Series] = append(standing[y.edition.Series], y)
		}
		if role != RoleRetelling {
			h.addEnder(enders, y)
		}
	}
	return standing, enders
}

// amongListings takes a doubt of an outside feed, and that feed's standing listings from the newest down.
// It returns the one that the doubt confirms, or the doubt itself, and whether one has ended it as in step 4.6.
func (h *evaluation) amongListings(doubt int32, teller int8, listings []*bulletin, enders enders) (confirms int32, ended bool) {
	const mostCompared = 64 // so that no list makes this quadratic; to read fewer only queues more
	edition, said := h.claims[doubt].edition(), &h.values[doubt]
	x := &bulletin{telling: doubt, place: place{edition: edition}, teller: teller}
	ends := func(y *bulletin) bool {
		abroad := h.claims[doubt].Teller.Network != h.claims[y.telling].Teller.Network
		spared := abroad && said.Graver(&h.values[y.telling]) && h.eras.lead(&h.notes[doubt].span, &h.entries[y.telling].span) > 0
		return y.edition.Revises(edition) && int(y.teller) >= min(int(teller), h.least) && !spared
	}
	confirms, ended = doubt, h.hasEnded(enders, x, &h.notes[doubt].span)
	for _, y := range slices.Backward(listings[:min(len(listings), mostCompared)]) {
		if h.values[y.telling] == *said {
			confirms = y.telling
		}
		found := true
		if y.basis == record.Unread && h.needsReading(x) { // the last reading decides, though y may have ended it
			y, found = h.newestOver(enders, edition.Series, x)
		}
		ended = ended || found && ends(y)
	}
	return confirms, ended
}
