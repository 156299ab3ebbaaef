// Package verdict decides what a fact is, from the claims made about it and a
// policy. It is a pure function in integers: no clock, no map order and no
// order of arrival reaches an answer. internal/model/verdict/README.md states the rule, and the
// step numbers in this package are that page's.
//
// The rule has three stages:
//
//	entries  steps 1 to 3: each witness by itself, with exact stamps
//	live     what each network has not set aside at home
//	verdict  steps 4 to 10, which read only the live entries
//
// The first two read nothing of another network, except to find the originals of repeats.
package verdict

import (
	"cmp"

	"example.org/entente/internal/model/record"
)

// A Lineage says how a report came to its source.
type Lineage uint8

// The lineages. A report that only cites another is first-hand.
const (
	FirstHand  Lineage = iota
	Repeat             // retells another observation
	Bulletin           // retells an outside message
	Ruling             // decides a fact, for someone whom the treaty may empower
	Unreadable         // holds something that this program cannot interpret
	Doubt              // says what may be so, and has no weight
)

// String returns the lineage's name.
func (l Lineage) String() string {
	return [...]string{"first-hand", "repeat", "bulletin", "ruling", "unreadable", "doubt"}[l]
}

// A Claim is the part of a stamped observation that a verdict reads.
type Claim struct {
	Teller     *record.Teller
	Seq        uint64
	Value      record.Value
	Stamp      record.Stamp
	Reading    int64 // the device's own clock, or record.NoReading; it reaches no weight
	Confidence uint8 // as in a record
	Lineage    Lineage
	Marks      Marks // none unless it is an entry of a summary
	Under      uint8 // which of a thing's linked ids it was reported under, or 0 in all that is stored. Read it with Place.
	Until      record.Until
	Ref        string // Extra.Repeats, Bulletin or Ruling, for those lineages; a doubt's Bulletin
}

// ClaimOf returns the claim that a record makes. It shares the record's strings.
func ClaimOf(r *record.Record) Claim {
	lineage, ref := LineageOf(r)
	return Claim{r.Teller, r.Seq, r.Value, r.Stamp, r.ObservedAt, r.Confidence, lineage, 0, 0, r.Extra.Until(), ref}
}

// LineageOf returns the Lineage and Ref of a record's claim.
func LineageOf(r *record.Record) (lineage Lineage, ref string) {
	switch e := r.Extra; {
	case r.Value.Kind > record.Withdrawn || e != nil && e.Unknown != "":
		return Unreadable, ""
	case record.Percent(r.Confidence) > 100:
		return lineageOfUncounted(r)
	case e == nil:
		return FirstHand, ""
	case e.Repeats != "":
		return Repeat, e.Repeats
	case e.Ruling != "":
		if _, ok := record.Weighed(e.Ruling); !ok {
			return Unreadable, ""
		}
		return Ruling, e.Ruling
	case e.Bulletin != "":
		return Bulletin, e.Bulletin
	default:
		return FirstHand, ""
	}
}

// lineageOfUncounted takes a record whose confidence is no percentage.
func lineageOfUncounted(r *record.Record) (lineage Lineage, ref string) {
	if e := cmp.Or(r.Extra, &record.Extra{}); record.IsDoubt(r.Confidence) && e.Repeats == "" && e.Ruling == "" {
		return Doubt, e.Bulletin
	}
	return Unreadable, ""
}

// confidence is from 1 to 100, or above for a doubt or an unreadable claim.
func (c *Claim) confidence() uint8 {
	percent := record.Percent(c.Confidence)
	return percent + 100*uint8(count(percent == 0))
}

func (c *Claim) backdated() bool { return record.IsBackdated(c.Confidence) }
