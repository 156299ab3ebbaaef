package check

import (
	"slices"

	"example.org/entente/internal/model/record"
)

func basisOf(c *claim) record.Basis {
	if !isListed(c) || isDoubt(*c.Held) {
		return record.Stated
	}
	return record.BasisOf(c.Extra.Bulletin)
}

func isUnread(c *claim) bool { return basisOf(c) == record.Unread }

func (r rule) needsReading(c *claim) bool {
	return basisOf(c) == record.Stated && r.withholds(c.value) && !r.unlisted(c.value)
}

// mayEnd reports whether the newest over x, whose teller has a class, can be y.
func (r rule) mayEnd(y, x *claim, teller int) bool {
	outranks := teller < r.CredibleClass && y.teller > teller
	return y.teller >= min(teller, r.CredibleClass) && (!isUnread(y) || !r.needsReading(x) || outranks)
}

// flagUnread ends step 4.6, for one issuer's listings.
func (r rule) flagUnread(listings []*claim) {
	for _, y := range where(left(listings), func(y *claim) bool { return isUnread(y) && !withdrawn(y) && !r.hazard(y.value) }) {
		if slices.ContainsFunc(left(listings), func(x *claim) bool { return listEdition(x).Series == listEdition(y).Series && r.needsReading(x) }) {
			y.role, y.flag = "replaced", "arrived-later"
		}
	}
}

// leavings returns those of an issuer's listings that say a thing has gone, and count as withdrawals.
func (r rule) leavings(listings []*claim) []*claim {
	return where(left(listings), func(gone *claim) bool {
		return basisOf(gone) == record.NoRow && r.clear(gone.value) && slices.ContainsFunc(listings, func(x *claim) bool {
			next := where(listings, func(y *claim) bool {
				return revises(y, x) && !isUnread(y) && y.teller >= min(x.teller, r.CredibleClass)
			})
			lasted := len(next) > 0 && !slices.ContainsFunc(next, func(y *claim) bool { return listEdition(y).Compare(listEdition(gone)) <= 0 })
			return basisOf(x) != record.NoRow && !withdrawn(x) && r.saysWorse(x, gone) && (x.role == "" || lasted)
		})
	})
}
