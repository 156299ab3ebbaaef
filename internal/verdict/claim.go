// Package verdict decides what a fact is, from the claims made about it and a
// policy. It is a pure function in integers: no clock, no map order and no
// order of arrival reaches an answer. docs/verdict.md states the rule, and the
// step numbers in this package are that page's.
package verdict

import "entente/internal/record"

// A Lineage says how a report came to its source.
type Lineage uint8

// The lineages. A report that only cites another is first-hand.
const (
	FirstHand  Lineage = iota
	Repeat             // retells another observation
	Bulletin           // retells an outside message
	Ruling             // decides a fact, for someone whom the treaty may empower
	Unreadable         // holds something that this program cannot interpret
)

// String returns the lineage's name.
func (l Lineage) String() string {
	return [...]string{"first-hand", "repeat", "bulletin", "ruling", "unreadable"}[l]
}

// A Claim is the part of a stamped observation that a verdict reads.
type Claim struct {
	Teller     *record.Teller
	Seq        uint64
	Value      record.Value
	Stamp      record.Stamp
	Reading    int64 // the device's own clock, or record.NoReading; it reaches no value or status
	Confidence uint8 // 1 to 100, or 0 when not given
	Lineage    Lineage
	Ref        string // Extra.Bulletin for a Bulletin, Extra.Ruling for a Ruling, else ""
}

// ClaimOf returns the claim that a record makes. It shares the record's strings.
func ClaimOf(r *record.Record) Claim {
	lineage, ref := LineageOf(r)
	return Claim{r.Teller, r.Seq, r.Value, r.Stamp, r.ObservedAt, r.Confidence, lineage, ref}
}

// LineageOf returns the Lineage and Ref of a record's claim.
func LineageOf(r *record.Record) (lineage Lineage, ref string) {
	switch e := r.Extra; {
	case r.Value.Kind > record.Withdrawn || r.Confidence > 100 || e != nil && e.Unknown != "":
		return Unreadable, ""
	case e == nil:
		return FirstHand, ""
	case e.Repeats != "":
		return Repeat, ""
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

// Supersedes reports whether y makes x irrelevant to their fact under every
// policy, whatever else arrives (step 1). The relation is a strict partial
// order, so dropping superseded claims on arrival leaves the same set in every
// order of arrival, and Decide answers the same with them or without.
//
// A higher sequence number is not enough: x may come from a device that has
// restarted its numbering. It cannot be provably later than y, though, unless
// it starts later. A device that sends no time token gives no start, and then
// only its own clock, or the order of arrival, can hint at the restart.
func Supersedes(y, x *Claim) bool {
	if y.Teller.Session != x.Teller.Session || y.Lineage != x.Lineage || y.Stamp.Era != x.Stamp.Era {
		return false
	}
	if x.Lineage == Bulletin {
		return y.Teller == x.Teller && y.Ref == x.Ref && y.Value == x.Value &&
			y.Seq < x.Seq && y.Stamp.Latest <= x.Stamp.Latest
	}
	return y.Seq > x.Seq && y.Stamp.Earliest >= x.Stamp.Earliest && y.Reading >= x.Reading && y.start() >= x.start()
}

// start returns the claim's earliest or, if it has none, its latest: it may be as new as its arrival.
func (c *Claim) start() int32 {
	if c.Stamp.Earliest == record.NoEarliest {
		return c.Stamp.Latest
	}
	return c.Stamp.Earliest
}
