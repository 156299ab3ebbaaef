package check

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// feedOf returns the feed of a report that an import made as its source's own.
func feedOf(c *claim) (feed string, listing, ok bool) {
	if c.lineage() != "first-hand" || strings.Contains(c.Boot, "\xff") {
		return "", false, false
	}
	if feed, ok = strings.CutPrefix(c.Boot, "import:2:"); ok {
		return feed, true, true
	}
	feed, ok = strings.CutPrefix(c.Boot, "import:")
	return feed, false, ok
}

func isOwnListing(c *claim) bool {
	_, listing, _ := feedOf(c)
	return listing
}

// latestOfFeeds is step 3.7.
func (m *Model) latestOfFeeds(inputs []*claim, r rule) {
	give("replaced", where(left(inputs), func(c *claim) bool { return isOwnListing(c) && c.outnumbered }))
	listings := where(left(inputs), isOwnListing)
	for _, x := range where(inputs, func(c *claim) bool { return !c.Revoked }) {
		feed, listing, imported := feedOf(x)
		if imported && slices.ContainsFunc(listings, func(y *claim) bool {
			theirs, _, _ := feedOf(y)
			return theirs == feed && y.Network == x.Network && y.Authority == x.Authority && !unmapped(y) && y.confidence == 100 &&
				y.class >= min(x.class, r.CredibleClass) && (!listing || y.Seq>>32 > x.Seq>>32 && y.Stamp.Era >= x.Stamp.Era)
		}) {
			x.role, x.flag = "replaced", ""
		}
	}
	stranded := where(left(listings), func(y *claim) bool {
		feed, _, _ := feedOf(y)
		return withdrawn(y) && !unmapped(y) && slices.ContainsFunc(inputs, func(x *claim) bool {
			theirs, listing, imported := feedOf(x)
			return imported && theirs == feed && y.Network == x.Network && y.Authority == x.Authority && x.role == "" && !x.Revoked &&
				!unmapped(x) && !withdrawn(x) && !r.warning(x.value) && (!listing || y.Seq>>32 > x.Seq>>32)
		})
	})
	for _, y := range stranded {
		y.role, y.flag = "replaced", "arrived-later"
	}
	give("withdrawal", where(left(listings), withdrawn))
	give("unmapped", where(left(listings), unmapped))
}

func editionOf(c *claim) (record.Edition, bool) { return record.EditionOf(c.Extra.Bulletin) }

func isListed(c *claim) bool {
	edition, _ := editionOf(c)
	return strings.HasSuffix(edition.Series, "@")
}

// An Overlap says that Other loaded lists of a series, and did not see Teller's editions between two times.
type Overlap struct {
	Series        string
	Teller, Other string
	From, Until   int64
	Whole         bool
}

func (o Overlap) hides(c *claim) bool {
	e, _ := editionOf(c)
	return e.Series == o.Series && o.From < e.Stated && e.Stated < o.Until && slices.Contains(c.toldBy, o.Teller) && !slices.Contains(c.toldBy, o.Other)
}

// latestLists is steps 4.5 and 4.6.
func (m *Model) latestLists(listings, others []*claim, r rule) {
	byEdition := func(a, b *claim) int {
		x, _ := editionOf(a)
		y, _ := editionOf(b)
		return cmp.Or(cmp.Compare(x.Stated, y.Stated), cmp.Compare(x.Correction, y.Correction))
	}
	gravity := func(c *claim) int {
		if withdrawn(c) {
			return 1
		} else if r.hazard(c.value) || r.unlisted(c.value) {
			return 0
		}
		return 2
	}
	graver := func(x, y *claim) bool { return cmp.Or(gravity(x)-gravity(y), r.caution(x.value, y.value)) < 0 }
	spared := func(x, y *claim) bool { return graver(x, y) && m.exact().leadOf([]*claim{x})(y) > 0 }
	newest := func(x *claim, marks string, listings []*claim) *claim {
		start := func(c *claim) string { return c.Extra.Bulletin[:1+strings.LastIndexAny(c.Extra.Bulletin, marks)] }
		able := where(listings, func(y *claim) bool { return start(y) == start(x) && y.teller >= min(x.teller, r.CredibleClass) })
		if len(able) == 0 {
			return nil
		}
		return slices.MinFunc(able, func(a, b *claim) int {
			return cmp.Or(byEdition(b, a), gravity(b)%2-gravity(a)%2, cmp.Compare(a.Extra.Bulletin, b.Extra.Bulletin), r.caution(a.value, b.value))
		})
	}
	enders := func(x *claim) []*claim {
		return where(listings, func(y *claim) bool { return r.mayEnd(y, x, x.teller) })
	}
	unseen := where(listings, func(x *claim) bool {
		return slices.ContainsFunc(m.Overlaps, func(o Overlap) bool {
			y := newest(x, "@", where(listings, func(y *claim) bool { return !o.hides(y) }))
			read := newest(x, "@", where(listings, func(y *claim) bool { return !o.hides(y) && !isUnread(y) }))
			lifts := func(y *claim) bool {
				return y != nil && byEdition(x, y) > 0 && (graver(y, x) || withdrawn(x) && r.eases(x, y))
			}
			earlier := where(listings, func(z *claim) bool { return revises(x, z) })
			before := where(earlier, func(z *claim) bool {
				return !slices.ContainsFunc(earlier, func(next *claim) bool { return revises(next, z) })
			})
			back := Overlap{Series: o.Series, Teller: o.Other, Other: o.Teller, From: o.From, Until: o.Until}
			repeats := gravity(x) == 2 && len(before) == 1 && back.hides(before[0]) && before[0].value == x.value && before[0].teller >= min(x.teller, r.CredibleClass)
			repeats = repeats && !r.withholds(x.value) && (x.Extra.Until() == 0 || x.Extra.Until() == before[0].Extra.Until())
			return repeats && slices.Contains(x.toldBy, o.Teller) && !slices.Contains(x.toldBy, o.Other) || o.hides(x) && (lifts(y) || lifts(read) && r.needsReading(read) || y == nil && o.Whole && gravity(x) == 2)
		})
	})
	for _, x := range unseen {
		if !slices.ContainsFunc(listings, func(y *claim) bool { return revises(y, x) }) {
			x.flag = "arrived-later"
		}
	}
	give("replaced", unseen)
	listings = left(listings)
	give("replaced", where(others, func(x *claim) bool {
		y, name := newest(x, ":/", enders(x)), x.Extra.Bulletin
		_, dated := editionOf(x)
		loaded := strings.HasPrefix(name[1+strings.LastIndexAny(name, ":/"):], "loaded-")
		saying := where(listings, func(y *claim) bool {
			return y.teller >= x.teller && !withdrawn(y) && (!isUnread(y) || !r.needsReading(x))
		})
		return y != nil && (loaded || dated && byEdition(y, x) >= 0) && !spared(x, y) || m.exact().leadOf(saying)(x) > 0
	}))
	give("replaced", where(listings, func(x *claim) bool {
		y := newest(x, "@", enders(x))
		return (byEdition(y, x) > 0 || withdrawn(y) && graver(y, x) && !r.eases(y, x)) && (x.Network == y.Network || !spared(x, y)) ||
			hasEnded(x, x.teller, listings, r, func(y *claim) bool { return m.exact().leadOf([]*claim{x})(y) > 0 })
	}))
	for _, y := range where(left(listings), withdrawn) {
		if slices.ContainsFunc(left(listings), func(x *claim) bool { return gravity(x) == 2 && (revises(y, x) || listEdition(y) == listEdition(x)) }) {
			y.role, y.flag = "replaced", "arrived-later"
		}
	}
	r.flagUnread(listings)
}

// hasEnded reports whether a later edition is of a listing's or a doubt's own network, or is the newest withdrawal and not provably earlier.
func hasEnded(x *claim, teller int, listings []*claim, r rule, follows func(y *claim) bool) bool {
	later := where(listings, func(y *claim) bool { return revises(y, x) && r.mayEnd(y, x, teller) })
	nulls := where(later, withdrawn)
	return slices.ContainsFunc(later, func(y *claim) bool { return y.Network == x.Network }) ||
		len(nulls) > 0 && !follows(slices.MaxFunc(nulls, func(a, b *claim) int { return listEdition(a).Compare(listEdition(b)) }))
}
