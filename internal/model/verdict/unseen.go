package verdict

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// An Overlap is a time in which two networks each loaded an outside feed, and neither heard the other.
// A list reports only what it changes, so Other's may have confirmed whatever Teller's ended.
type Overlap struct {
	Series        string
	Teller, Other string
	From, Until   int64 // the editions between these, in Unix microseconds
	Whole         bool  // Other's lists were snapshots, which also speak for the things that they lack
}

// hides reports whether a listing of the overlap's series was made where Other could not see it.
func (o *Overlap) hides(b *bulletin) bool {
	return o.From < b.edition.Stated && b.edition.Stated < o.Until && o.isTellers(b)
}

func (o *Overlap) isTellers(b *bulletin) bool {
	return slices.Contains(b.networks, o.Teller) && !slices.Contains(b.networks, o.Other)
}

// dropUnseen is the part of step 4.5 that reads overlaps. It takes one issuer's listings from the newest down.
func (h *evaluation) dropUnseen(listings []*bulletin) []*bulletin {
	if len(h.policy.overlaps) == 0 {
		return listings
	}
	bySeries, unseen := map[string][]*bulletin{}, map[int32]bool{}
	for _, b := range listings {
		bySeries[b.edition.Series] = append(bySeries[b.edition.Series], b)
	}
	null := h.rule.Read(record.Value{Kind: record.Withdrawn})
	for series, all := range bySeries {
		for _, o := range h.policy.overlaps[series] {
			seen := newEnders()
			for _, y := range all {
				if !o.hides(y) {
					seen.add(series, y)
				}
			}
			findRepeated(h, &o, all, unseen)
			for _, x := range all {
				if said := &h.values[x.telling]; o.hides(x) {
					lifts := func(y *bulletin) bool {
						return x.edition.Revises(y.edition) && h.rule.Lifts(said.Value, h.values[y.telling].Value)
					}
					least := min(int(x.teller), h.rule.CredibleClass)
					y, found := seen.all.over(series, least)
					if found && x.edition.Revises(y.edition) {
						h.notes[y.telling].unseenEnd = true
					}
					last, read := seen.read.over(series, least)
					if found && lifts(y) || read && h.needsReading(last) && lifts(last) || !found && o.Whole && null.Graver(said) {
						unseen[x.telling] = true
					}
				}
			}
		}
		for _, x := range all {
			if unseen[x.telling] && x.edition == all[0].edition {
				h.setOutOfTurn(x)
			}
		}
	}
	return slices.DeleteFunc(listings, func(b *bulletin) bool { return unseen[b.telling] })
}

// findRepeated adds to unseen each clear listing that its loader would only have confirmed, had it seen Other's edition just before.
// It takes one series from the newest down. A limit, a restriction and a new end only add caution, so those stay.
func findRepeated(h *evaluation, o *Overlap, all []*bulletin, unseen map[int32]bool) {
	back := Overlap{Teller: o.Other, Other: o.Teller, From: o.From, Until: o.Until}
	var later []*bulletin
	for before := range runsOf(all, func(a, b *bulletin) bool { return a.edition.Compare(b.edition) == 0 }) {
		for _, x := range later {
			if y := before[0]; len(before) == 1 && o.isTellers(x) && back.hides(y) && h.values[x.telling].Sense == treaty.Clear &&
				!h.withholds(x) && (h.claims[x.telling].Until == 0 || h.claims[x.telling].Until == h.claims[y.telling].Until) &&
				h.sayTheSame(x.telling, y.telling) && int(y.teller) >= min(int(x.teller), h.rule.CredibleClass) {
				unseen[x.telling] = true
			}
		}
		later = before
	}
}

// Abroad returns the policy without what home-only lists have added, for judging a fact without its home-only claims.
func (p *Policy) Abroad() *Policy { return p.abroad }

// KeptFrom reports whether a claim may owe its role to a home-only list.
func (p *Policy) KeptFrom(c *Claim, role Role) bool {
	return role == RoleReplaced && slices.ContainsFunc(p.Kept, func(o Overlap) bool {
		if o.Series != c.feed() {
			return false
		}
		e, _ := record.EditionOf(c.Ref)
		return o.From < e.Stated && e.Stated < o.Until
	})
}
