// Package gist reduces the records of a block to what a store needs of them in
// memory: their tally, and the third or so that can still matter to a verdict.
// The replica that verifies a block sends its gist along, so that the others
// need not unpack it. journal/gists.md gives the reasons.
package gist

import (
	"entente/internal/column"
	"entente/internal/record"
	"entente/internal/verdict"
)

// A Tally sums up some records as if no others were held.
type Tally struct {
	Count int64      // of distinct observations
	Sum   record.Sum // of their distinct stamped copies
	Plain int        // the sum of column.Size
}

// A Run stands for one thing's records. They fall into chains, in which each is
// a first-hand claim that supersedes the one before, so that only the end matters.
type Run struct {
	Ends   []record.Record
	Firsts []uint64 // the sequence number at which each chain begins
}

func (r *Run) reset() { r.Ends, r.Firsts = r.Ends[:0], r.Firsts[:0] }

// A Reducer reduces things one at a time, and keeps their tally. The zero value is ready.
type Reducer struct {
	Tally
	Rivals Rivals
	run    Run
}

// Reduce takes all of one thing's records, in canonical order. The result lasts until the next call.
func (r *Reducer) Reduce(records []record.Record) Run {
	r.count(records)
	r.run.reset()
	rivals := r.Rivals[records[0].Thing]
	for len(records) > 0 {
		whole := records[:chain(records)]
		for records = records[len(whole):]; len(whole) > 0; {
			n := len(whole)
			if rivals != nil {
				n = before(whole, rivals[whole[0].Teller.Session])
			}
			r.run.Ends, r.run.Firsts, whole = append(r.run.Ends, whole[n-1]), append(r.run.Firsts, whole[0].Seq), whole[n:]
		}
	}
	return r.run
}

func (t *Tally) count(records []record.Record) {
	for at := 0; at < len(records); {
		r, n := &records[at], 1
		for at+n < len(records) && record.SameNumber(r, &records[at+n]) {
			n++
		}
		if n == 1 {
			t.Count, t.Sum, t.Plain = t.Count+1, t.Sum.Plus(r.Sum()), t.Plain+column.Size(r)
		} else {
			t.countTwins(records[at : at+n])
		}
		at += n
	}
}

// countTwins is count for records that share a number, as only they can be copies.
func (t *Tally) countTwins(records []record.Record) {
	ids, copies := map[record.ID]bool{}, map[record.Sum]bool{}
	for i := range records {
		r := &records[i]
		if sum := r.Sum(); !copies[sum] {
			copies[sum], t.Sum = true, t.Sum.Plus(sum)
		}
		ids[r.ID()], t.Plain = true, t.Plain+column.Size(r)
	}
	t.Count += int64(len(ids))
}

// chain returns the length of the first chain. A withdrawal, or a report with a
// location, ends its chain, since it bears on where its thing is even when superseded.
func chain(records []record.Record) (n int) {
	// Between first-hand claims only these fields count.
	var x, y verdict.Claim
	x.Teller, y.Teller = records[0].Teller, records[0].Teller
	for n = 1; n < len(records); n++ {
		a, b := &records[n-1], &records[n]
		if a.Teller != b.Teller || a.Seq >= b.Seq || a.HomeOnly != b.HomeOnly || a.Attribute != b.Attribute ||
			a.Value.Kind == record.Withdrawn || a.Extra != nil && a.Extra.Location != "" {
			break
		}
		x.Lineage, _ = verdict.LineageOf(a)
		y.Lineage, _ = verdict.LineageOf(b)
		x.Seq, x.Stamp, x.Reading, x.Confidence = a.Seq, a.Stamp, a.ObservedAt, a.Confidence
		y.Seq, y.Stamp, y.Reading, y.Confidence = b.Seq, b.Stamp, b.ObservedAt, b.Confidence
		if y.Lineage != verdict.FirstHand || !verdict.Supersedes(&y, &x) {
			break
		}
	}
	return n
}
