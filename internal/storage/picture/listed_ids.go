package picture

import (
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

func isLister(t *record.Teller) bool {
	_, listing, _ := record.FeedOf(t)
	return listing
}

// hasListing leaves home-only lists out, since any source is told the outcome.
func hasListing(e *run.Entry) bool {
	return slices.ContainsFunc(e.Claims, func(c run.Claim) bool { return !c.HomeOnly && isLister(c.Teller) })
}

func listingLayers(l *layer) (bool, error) { return l.HasTeller(isLister) }

// InAList reports whether an imported list, or a statement on a link, has named a thing.
func (p *Partition) InAList(thing string) (listed bool) {
	var e run.Entry
	w := thingFrom(thing, "")
	p.note(p.facts(&e, w, func() bool {
		listed = record.IsLink(e.Key.Attribute) || hasListing(&e)
		return !listed
	}))
	return listed
}

// AddListedKinds adds to a set the kinds of which a list has come after a serial, and returns the serial to give next.
// It looks only at each kind's first few facts, so it may miss a list that names a small share of a large kind.
func (p *Partition) AddListedKinds(kinds map[string]bool, after uint64) (next uint64) {
	const factsOfAKind, mostKinds = 64, 64
	if next = p.lastSerial(); next == after {
		return next
	}
	var e run.Entry
	w := walk{leads: func(l *layer) (bool, error) {
		if l.Serial <= after {
			return false, nil
		}
		return listingLayers(l)
	}}
	for n, more := 0, true; more && n < mostKinds; n++ {
		kind, seen := "", 0
		more = false
		p.note(p.facts(&e, w, func() bool {
			if now := record.KindOf(e.Key.Thing); now != kind {
				kind, seen = strings.Clone(now), 0
			}
			if seen++; hasListing(&e) && kind != "" {
				kinds[kind] = true
			}
			if more = kinds[kind] || seen >= factsOfAKind; more {
				w.from = run.Key{Thing: max(kind+string('/'+1), e.Key.Thing+"\x00")}
			}
			return !more
		}))
	}
	return next
}
