package record

import (
	"net/url"
	"strings"
	"time"
)

// The starts of the boots under which imports report. The feed's name follows.
const (
	// ListBoot is that of listings: reports that their feed orders, whoever made them.
	ListBoot = "import:2:"
	// ImportBoot is that of exports that are loaded back, and of all that earlier releases imported.
	ImportBoot = "import:"
)

// PlansMark follows the feed's name in the boots under which a list reports the starts of its plans.
const PlansMark = "#plans-"

// FeedOf returns the feed that a teller imports, if any, and whether its reports are listings.
func FeedOf(t *Teller) (feed string, listing, ok bool) {
	if t.WitnessName != "" {
		return "", false, false
	}
	if feed, ok = strings.CutPrefix(t.Boot, ListBoot); ok {
		return feed, true, true
	}
	feed, ok = strings.CutPrefix(t.Boot, ImportBoot)
	return feed, false, ok
}

// RevisionShift is how many low bits of an import's seq are not its revision.
const RevisionShift = 32

// GoneBit is set in the seq of an import's report that a thing has gone from its list.
const GoneBit = 1

// AgainBit is set in the seq of an outside feed's report that says only what the feed said before.
const AgainBit = 2

// Revision returns the part of an import's seq that rises with each report of its feed on a fact.
func Revision(seq uint64) uint64 { return seq >> RevisionShift }

// FeedSeries returns the series of the bulletins that an outside body's feed makes.
// It has no : or / after the issuer's own, which would make it another body's.
func FeedSeries(issuer, feed string) string { return issuer + url.QueryEscape(feed) + "@" }

// FeedEdition returns the first edition of a feed's series at a time.
func FeedEdition(series string, at time.Time) Edition {
	return Edition{Series: series, Stated: at.UnixMicro()}
}

// OfFeed reports whether the edition is of a FeedSeries.
func (e Edition) OfFeed() bool { return strings.HasSuffix(e.Series, "@") }

// Folder returns a bulletin's name up to and including its last : or /.
func Folder(bulletin string) string {
	return withoutLast(bulletin, func(c byte) bool { return c != ':' && c != '/' })
}

// IsLoaded reports whether a bulletin has the name that earlier releases gave a row which they dated by its import.
func IsLoaded(bulletin string) bool {
	return strings.HasPrefix(bulletin[len(Folder(bulletin)):], "loaded-")
}
