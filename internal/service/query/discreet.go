package query

import (
	"slices"

	"example.org/entente/internal/format/answer"
)

// These make the commonest answers store.Discreet, so that a store which has long
// had no majority refuses only those that show something home-only.

func anyHomeOnly(facts []answer.Summary) bool {
	return slices.ContainsFunc(facts, func(s answer.Summary) bool { return s.HomeOnly })
}

// ShowsHomeOnly implements store.Discreet.
func (tally) ShowsHomeOnly() bool { return false }

// ShowsHomeOnly implements store.Discreet.
func (p listPart) ShowsHomeOnly() bool { return anyHomeOnly(p.Facts) }

// ShowsHomeOnly implements store.Discreet.
func (p tilePart) ShowsHomeOnly() bool { return p.HomeOnly }

// ShowsHomeOnly implements store.Discreet.
func (m matches) ShowsHomeOnly() bool { return slices.Contains(m, matchedAtHome) }

// ShowsHomeOnly implements store.Discreet.
func (n census) ShowsHomeOnly() bool { return n.LeftOut+n.Moved+n.Otherwise+n.HomeOnly > 0 }
