package verdict

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A doubt says that a value may be the newest, where its sender cannot tell. It has no weight and ends nothing.
// The verdict is reached without the doubts, which can then only make it more cautious, or queue it.

// outlasts is Supersedes for two doubts: y says the same as x, and is fresh and open whenever x is.
func outlasts(y, x *Claim) bool {
	return byDoubt(y, x) == 0 && byTurn(y, x) > 0 && y.Stamp.Earliest >= x.Stamp.Earliest && y.Stamp.Latest >= x.Stamp.Latest &&
		y.Stamp.Earliest <= y.Stamp.Latest == (x.Stamp.Earliest <= x.Stamp.Latest)
}

// byDoubt brings together the doubts that say the same.
func byDoubt(a, b *Claim) int {
	return cmp.Or(cmp.Compare(a.Place(), b.Place()), cmp.Compare(a.Teller.Index, b.Teller.Index), strings.Compare(a.edition().Series, b.edition().Series), byValueAndEra(a, b))
}

func byTurn(a, b *Claim) int {
	return cmp.Or(a.edition().Compare(b.edition()), cmp.Compare(a.Seq, b.Seq))
}

// edition returns the edition of an outside feed that a claim names, or zero.
func (c *Claim) edition() (e record.Edition) {
	if e, _ = record.EditionOf(c.Ref); !e.OfFeed() {
		return record.Edition{}
	}
	return e
}

// pruneDoubts is steps 1 and 2 for one witness's doubts.
func (j *Judge) pruneDoubts(own []int32) {
	inverted := func(c *Claim) int { return count(c.Stamp.Earliest > c.Stamp.Latest) }
	alike := func(a, b *Claim) int { return cmp.Or(byDoubt(a, b), inverted(a)-inverted(b)) }
	slices.SortFunc(own, func(x, y int32) int {
		return cmp.Or(alike(&j.claims[x], &j.claims[y]), byTurn(&j.claims[y], &j.claims[x]))
	})
	for same := range j.runs(own, func(a, b *Claim) bool { return alike(a, b) == 0 }) {
		var later stairs
		for turn := range j.runs(same, func(a, b *Claim) bool { return byTurn(a, b) == 0 }) {
			for _, i := range turn {
				j.inputs[i].Role = when(later.covers(j.claims[i].Stamp), RoleSuperseded)
			}
			for _, i := range turn {
				later.add(j.claims[i].Stamp)
			}
		}
	}
	own = j.open(own)
	slices.SortFunc(own, j.byStream)
	for session := range j.runs(own, sameSession) {
		j.foldCopies(session)
	}
}

// stairs are the stamps of a set that no other is as late as at both ends, by rising earliest and so by falling latest.
type stairs []record.Stamp

func (s stairs) covers(x record.Stamp) bool {
	at := sort.Search(len(s), func(k int) bool { return s[k].Earliest >= x.Earliest })
	return at < len(s) && s[at].Latest >= x.Latest
}

func (s *stairs) add(x record.Stamp) {
	if all := *s; !s.covers(x) {
		to := sort.Search(len(all), func(k int) bool { return all[k].Earliest > x.Earliest })
		*s = slices.Replace(all, sort.Search(to, func(k int) bool { return all[k].Latest <= x.Latest }), to, x)
	}
}

// endDoubts ends each doubt that is of no feed, if its witness has reported since. It reads superseded reports too, which
// changes nothing: whatever supersedes a report ends all that it does. It reads none that has lapsed, which a store may have dropped.
func (j *Judge) endDoubts() {
	var list []int32
	for _, i := range j.odd {
		if c := &j.claims[i]; c.Lineage == Doubt && c.Marks == 0 && j.inputs[i].Role == undecided && c.edition().Series == "" && j.now.standings[i]&(isLister|isRevoked) == 0 {
			list = append(list, i)
		}
	}
	for i := 0; i < len(j.claims) && list != nil; i++ {
		if c := &j.claims[i]; c.Lineage == FirstHand && c.Marks == 0 && !j.entries[i].lapsed && j.now.standings[i]&isLister == 0 {
			list = append(list, int32(i))
		}
	}
	if list == nil {
		return
	}
	// Each doubt comes after the higher numbers of its session, and before its own.
	slices.SortFunc(list, func(x, y int32) int {
		return cmp.Or(cmp.Compare(j.now.witnesses[x], j.now.witnesses[y]), j.byStream(x, y), cmp.Compare(j.claims[y].Lineage, j.claims[x].Lineage))
	})
	type turn struct {
		session uint32
		era     record.Era
	}
	for own := range j.runs(list, func(a, b *Claim) bool { return a.Teller.Witness == b.Teller.Witness && a.Place() == b.Place() }) {
		later := j.horizonOf(slices.DeleteFunc(slices.Clone(own), func(i int32) bool {
			return j.claims[i].Lineage == Doubt || j.entries[i].lag > 0 || j.inputs[i].Role == RoleCopy
		}))
		earliest, era := map[turn]int32{}, map[uint32]record.Era{} // the greatest of the higher numbers
		for _, i := range own {
			c := &j.claims[i]
			now := turn{c.Teller.Session, c.Stamp.Era}
			start, numbered := earliest[now]
			last, spoke := era[now.session]
			switch {
			case c.Lineage == Doubt:
				// An import's number says which load is the later, whatever time its rows are of.
				imported := j.now.standings[i]&isImporter != 0 && spoke && last >= now.era
				j.inputs[i].Role = when(imported || numbered && start >= c.Stamp.Earliest || later.lead(&j.eras, &j.entries[i].span) > 0, RoleReplaced)
				continue
			case !c.backdated() && (!numbered || start < c.Stamp.Earliest):
				earliest[now] = c.Stamp.Earliest
			}
			era[now.session] = max(last, now.era)
		}
	}
}

// ruledAs returns the id by which a ruling names a claim. A doubt that confirms its feed's listing has that listing's, so
// the ruling covers each confirmation that follows.
func (f *fact) ruledAs(i int32) record.ID { return f.idOf(int(i + f.entries[i].toListing)) }

// weighDoubts takes the live doubts, between steps 9 and 10.
func (h *evaluation) weighDoubts(v *Verdict) {
	endProxies(h)
	shown, holding := h.shown, len(h.holding)
	var scope uint8
	listings, enders := h.standingListings(scope)
	var open []int32
	slices.SortStableFunc(h.doubts, func(x, y int32) int { return cmp.Compare(h.claims[x].scope(), h.claims[y].scope()) })
	for _, i := range h.doubts {
		if own := h.claims[i].scope(); own != scope {
			listings, enders = h.standingListings(own)
			scope = own
		}
		n, s, edition := &h.notes[i], h.standings[i], h.claims[i].edition()
		teller, confirms := n.voice, i+h.entries[i].toListing
		if edition.Series != "" && s&isUnmapped == 0 {
			issuer, _ := h.terms.IssuerOf(h.claims[i].Ref)
			h.speakAs(n, max(teller, int8(issuer.Class)))
			n.credible = n.credible && (int(teller) >= h.least || h.values[i].Sense == treaty.Hazard)
			var ended bool
			if confirms, ended = h.amongListings(i, teller, listings[edition.Series], enders); ended {
				h.inputs[i].Role, n.confirms = RoleReplaced, i
				continue
			}
		}
		n.confirms, open = confirms, append(open, i)
	}
	h.markAnswered(v, h.doubts) // one that has ended may still hold under an earlier treaty
	for _, i := range open {
		n, said := &h.notes[i], &h.values[i]
		if !h.fresh(i) {
			continue
		}
		n.reason = ReasonUnheard
		h.flagUnanswered(i)
		if h.flagUnanswered(n.confirms); n.named || h.agrees(i, &shown) {
			continue
		}
		h.reasons, h.danger = h.reasons|ReasonUnheard, h.danger || said.Sense == treaty.Hazard
		barred := h.standings[i]&isOverdrawn != 0 && said.Sense != treaty.Hazard
		if n.credible && !barred && !h.answeredByAnyClass(n) && h.warier(said, &shown) {
			n.holds, h.holding = true, append(h.holding, i)
			h.showCautious(i)
		}
	}
	if len(h.holding) == holding {
		return
	}
	switch h.showCautious(h.counted...); {
	case v.Rule.Status() == Contested:
	case v.Rule == Ruled:
		v.Rule = Reopened
		for _, i := range h.live {
			h.notes[i].named = false
		}
		for _, i := range h.rulings {
			if h.inputs[i].Role == RoleRuling {
				h.inputs[i].Role = RoleReopened
			}
		}
	default:
		v.Rule = HazardHeld
	}
}

// warier reports whether a value is safer to act on than another. None is warier than a clear value, and any but the all-clear than none.
func (h *evaluation) warier(x, than *treaty.Reading) bool {
	switch {
	case !h.rule.Graded() || x.Sense == treaty.Unlisted && than.Sense == treaty.Unlisted:
		return false
	case than.Sense == treaty.NoValue:
		return !h.rule.AllClear(x.Value)
	}
	return x.Graver(than)
}

// markAnswered notes the doubts that are named by rulings which settle the fact, or which did until reports took over their value.
// A ruling answers none that comes after its stated end.
func (h *evaluation) markAnswered(v *Verdict, doubts []int32) {
	rulings := slices.DeleteFunc(slices.Clone(h.rulings), func(i int32) bool {
		role := h.inputs[i].Role
		return (role != RoleRuling || v.Rule != Ruled) && (role != RoleSetAside || !h.agrees(i, &h.shown))
	})
	if v.Rule != Ruled && len(rulings) > 0 && !h.mandates().suffice(rulings, false) {
		rulings = nil
	}
	// Several doubts can go by one name, which is their listing's.
	var entries []int32
	byName, through := map[record.ID][]int32{}, map[int32][]int32{}
	for _, i := range doubts {
		if h.notes[i].named = false; len(rulings) == 0 {
			continue
		}
		entries, through[i], byName[h.ruledAs(i)] = append(entries, i), append(through[i], i), append(byName[h.ruledAs(i)], i)
		if listing := h.notes[i].confirms; h.entries[listing].kind == telling {
			entries, through[listing], byName[h.ruledAs(listing)] = append(entries, listing), append(through[listing], i), append(byName[h.ruledAs(listing)], i)
		}
	}
	byLikeness := index{byLikeness: h.byID(entries).byLikeness}
	delete(byName, record.ID{})
	for _, ruling := range rulings {
		var named []int32
		weighed, _ := record.Weighed(h.claims[ruling].Ref)
		for _, id := range weighed {
			named = append(named, byName[id]...)
		}
		for _, like := range h.named(ruling, byLikeness) {
			named = append(named, through[like]...)
		}
		lasts, _ := record.Lasts(h.claims[ruling].Ref)
		for _, i := range named {
			n := &h.notes[i]
			n.named = n.named || lasts == 0 || h.eras.lead(&n.span, &h.notes[ruling].span) <= lasts.Milliseconds()
		}
	}
}
