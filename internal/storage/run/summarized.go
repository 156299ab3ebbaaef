package run

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// What follows a stored entry, above its lineage.
const hasID, hasRef, hasUntil = 1 << 4, 1 << 5, 1 << 6

// Entries writes a body of a summary's entries, which keep their order.
func (w *Writer) Entries(entries []verdict.Entry) {
	w.hasClaims = true
	var latest int32
	for i := range entries {
		e := &entries[i]
		w.traits |= bit(e.Lineage == verdict.Ruling || e.Lineage == verdict.Repeat, refersToClaims)
		named := e.ID != record.ID{}
		w.body = append(w.body, uint8(e.Marks), uint8(e.Lineage)|bit(named, hasID)|bit(e.Ref != "", hasRef)|bit(e.Until != 0, hasUntil), e.Confidence)
		w.Teller(e.Teller)
		w.Value(e.Value)
		w.Era(e.Stamp.Era)
		w.Signed(int64(latest - e.Stamp.Latest))
		w.Signed(int64(e.Stamp.Latest - e.Stamp.Earliest))
		if latest = e.Stamp.Latest; named {
			w.body = append(w.body, e.ID[:]...)
		}
		if e.Ref != "" {
			w.Text(e.Ref)
		}
		if e.Until != 0 {
			w.Number(uint64(e.Until))
		}
	}
}

// Entries appends a body of entries to some claims. See Claim.Entry.
func (r *Reader) Entries(claims []Claim) []Claim {
	var latest int32
	for r.More() {
		claims = append(claims, Claim{})
		c, marks, parts := &claims[len(claims)-1], r.Byte(), r.Byte()
		c.Marks, c.Lineage, c.Reading = verdict.Marks(marks), verdict.Lineage(parts%hasID), record.NoReading
		c.Confidence, c.Teller, c.Value, c.Stamp.Era = r.Byte(), r.Teller(), r.Value(), r.Era()
		latest -= int32(r.Signed())
		if c.Stamp.Latest, c.Stamp.Earliest = latest, latest-int32(r.Signed()); parts&(hasID|hasRef) != 0 {
			c.Extra = new(Extra)
		}
		if parts&hasID != 0 {
			copy(c.Extra.Digest[:], r.take(uint64(len(record.ID{}))))
		}
		if parts&hasRef != 0 {
			c.Ref = r.Text()
			if at := c.Extra.refOf(c.Lineage); at != nil {
				*at = c.Ref
			}
		}
		if parts&hasUntil != 0 {
			c.Until = record.Until(r.Number())
		}
		if c.Teller == nil {
			r.fail()
			return claims[:len(claims)-1]
		}
	}
	return claims
}

// Entry returns the entry of a summary that a claim with Marks is. If that has an id, its Digest begins with it.
func (c *Claim) Entry() verdict.Entry {
	if c.Extra == nil {
		return verdict.Entry{Claim: c.Claim}
	}
	return verdict.Entry{Claim: c.Claim, ID: record.ID(c.Extra.Digest[:])}
}
