package fileimport

import (
	"cmp"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// An Outcome is what becomes of a row's word on one fact, or of a fact that has no row.
type Outcome string

// The outcomes. The first four are reports, and the next two are doubts.
const (
	New       Outcome = "new"
	Changed   Outcome = "changed"
	Gone      Outcome = "gone"
	Restated  Outcome = "restated"  // unchanged, but something else has taken its place
	Confirmed Outcome = "confirmed" // it holds as of the list
	Doubted   Outcome = "doubted"   // it may be the newest word, but cannot be ordered or named
	Unchanged Outcome = "unchanged"
	Older     Outcome = "older"    // than what the feed has said, or may have confirmed
	Held      Outcome = "held"     // less cautious than the feed, and not known to be newer
	Rivalled  Outcome = "rivalled" // less cautious than another row, and not known to be newer
	Unread    Outcome = "unread"   // no reading, where the feed has a hazard or a limit
	Gap       Outcome = "gap"      // the trace of that
	Planned   Outcome = "planned"  // when a row that is not yet in force begins, or that none does any longer
)

// A dating is how a report's stamp is to be made. A batch has only one.
type dating int

const (
	stated   dating = iota // from the file's time and the mapping's accuracy
	imported               // between the time token taken before the file was read, and its arrival
	undated                // only before its arrival
	typed                  // between the making of the export that it edits, and the file's time
)

// A Report is an observation that an import sends.
type Report struct {
	intake.Observation
	Outcome Outcome `json:"outcome"`
	Row     int     `json:"row,omitempty"`

	dating   dating
	boot     string         // of a plan
	original []byte         // the id that a crosswalk replaced, as it is cited
	was      answer.Earlier // what it leaves with no reading
	more     []Report       // what is sent with it, or in its place
	absent   bool           // the feed has listed it, and the file has no row for it
	stranded bool           // see Summary
	beyond   bool           // see Summary
	// It takes some caution out of what the feed says: at home, and for a partner.
	liftsHere, liftsAbroad bool
	milder                 bool // and is less cautious than that, which a blank in the place of a limit is not
}

// isListing reports whether the report is one to send, and has weight.
func (r *Report) isListing() bool {
	return r.Outcome == New || r.Outcome == Changed || r.Outcome == Gone || r.Outcome == Restated
}

// sent returns all that is to be sent.
func (r *Report) sent() (all []*Report) {
	if r.isListing() {
		all = append(all, r)
	}
	for i := range r.more {
		all = append(all, &r.more[i])
	}
	return all
}

func (r *Report) say(v record.Value) {
	if r.Value, r.Withdrawn = v, v.Kind == record.Withdrawn; r.Withdrawn {
		r.Value = record.Value{}
	}
}

// tell finishes a list's report. The rule spares a partner's graver word whose stamp is provably the later. Where that
// is only because it has its list's time, and this row its own, the list first withdraws it as of the list's time.
func (d *decision) tell() {
	basis := d.basis()
	lifts := slices.ContainsFunc(d.said, func(l answer.Listing) bool { return d.graver(l.Value, d.value) })
	outdated := slices.ContainsFunc(d.standing, func(l answer.Listing) bool { // by a later row, which is rightly spared
		return l.Partners && d.graver(l.Value, d.value) && l.ObservedAt.After(d.ObservedAt) && !l.ObservedAt.Equal(d.listOf(&l).At) && !seq(l.Seq).gone()
	})
	if d.timed && d.Withdrawn && d.series != "" { // a blank is no sighting, and as the newest withdrawal it must spare nothing
		d.ObservedAt = d.listTime()
	} else if d.timed && lifts && d.history.Abroad.After(d.ObservedAt) && !outdated {
		end := d.decide(Report{Outcome: Changed, Row: d.Row, original: d.original, Observation: intake.Observation{
			Thing: d.Thing, Attribute: d.Attribute, Withdrawn: true, HomeOnly: d.HomeOnly, ObservedAt: d.listTime(),
		}}, d.history)
		end.list = d.list
		end.finishOn(basis)
		d.more, d.said = append(d.more, end.Report), append(d.said, answer.Listing{Bulletin: end.Bulletin})
	}
	sighted := d.isNewSighting()
	since, vouched := d.untouchedSince(), d.confirmedAt()
	d.ObservedAt, d.was = cmp.Or(since, d.ObservedAt), d.interrupts()
	d.finishOn(basis)
	if d.doubtItsTime(sighted, !since.IsZero()); d.Outcome == Gone && !since.IsZero() && vouched.After(since) {
		d.confirmAsOf(vouched)
	} else if d.standsStill && !d.Withdrawn && d.Outcome != Restated && since.IsZero() && d.rule.NeedsEvidence(new(d.rule.Read(d.value))) {
		d.confirmAsOf(d.readAt()) // it may have come into force only now
	}
}

// untouchedSince returns the time at which the feed reported a harmless value that it still has, or has again after lists with no reading,
// by the loader's clock, or zero. To report that again is no new sighting, and must end nothing that a crew has seen since.
func (d *decision) untouchedSince() (since time.Time) {
	if d.timed || d.Own || d.rule.Sense(d.value) != treaty.Clear {
		return since
	}
	for _, l := range d.lastWords() {
		was := d.harmlessIn(&l)
		if was.At.IsZero() && !l.Doubt || d.rule.Read(was.Value) != d.rule.Read(d.value) || l.Unseen {
			return time.Time{}
		} else if !l.Doubt {
			since = latest(since, was.At)
		}
	}
	return earliest(since, d.listTime())
}

// lastWords returns what the feed says or, if none of its claims stands, its last and its doubts.
func (d *decision) lastWords() []answer.Listing {
	if len(d.standing) == 0 && d.history.Ended != nil {
		return append(slices.Clone(d.said), *d.history.Ended)
	}
	return d.said
}

// harmlessIn returns the harmless value that a claim has or has interrupted, if any.
func (d *decision) harmlessIn(l *answer.Listing) answer.Earlier {
	if interrupted := l.HasGone() && !l.Was.At.IsZero() && l.Value != d.value; d.rule.Sense(l.Value) == treaty.Clear && !interrupted {
		return answer.Earlier{Value: l.Value, At: cmp.Or(l.ObservedAt, d.listOf(l).At)}
	} else if l.Partners && l.Value.Kind != record.Withdrawn { // it warns, and the rule would spare it beside a report of an earlier time
		return answer.Earlier{}
	}
	return l.Was
}

// interrupts returns the harmless value of the feed's whose place is taken by a report with no reading, or by the more cautious value of a thing that has gone.
// The report cites it, since the network keeps no more of it for the list that brings it back.
func (d *decision) interrupts() (was answer.Earlier) {
	const longest = 200
	unread := d.Withdrawn || d.rule.Graded() && d.rule.Sense(d.value) == treaty.Unlisted
	if d.Own || !unread && d.Outcome != Gone {
		return was
	}
	for _, l := range d.lastWords() {
		e := d.harmlessIn(&l)
		if l.HasGone() && l.Value == d.value && d.rule.Sense(l.Value) == treaty.Clear { // it is said again, for another end
			e = l.Was
		}
		if !l.Doubt && !l.Weak && (d.HomeOnly || !l.HomeOnly) && e.At.After(was.At) && len(e.Value.Text) <= longest && (unread || d.graver(d.value, e.Value)) {
			was = e
		}
	}
	return was
}

// edition returns the first that the report's list can have. Where each row is a list to itself,
// a warning with a date alone outranks all else of that day.
func (d *decision) edition() record.Edition {
	from, to := d.span(d.list)
	if d.list.Day && d.pass.list.At.IsZero() && d.rule.Sense(d.value).Warns() {
		from = to
	}
	return record.FeedEdition(d.series, from)
}

// editionAfter returns the report's edition, if it is to follow what the feed has said by so many corrections.
// The same stated time gives the same name in every network, so that the second telling is a retelling.
// A list that is known to follow an edition is its correction, whatever the clocks have said.
func (d *decision) editionAfter(corrections uint32) record.Edition {
	edition := d.edition()
	if d.correctsApart { // so that it lies within the time in which the partner loaded its lists unseen
		edition.Stated++
	}
	for _, l := range d.said {
		secret := l.HomeOnly && !d.HomeOnly && d.says(&l) // there is no need to outrank it, which would tell its time
		if old, ok := record.EditionOf(l.Bulletin); ok && old.Compare(edition) >= 0 && !d.ignores(&l) && !secret {
			edition.Stated, edition.Correction = old.Stated, old.Correction+corrections
		}
	}
	return edition
}

// finishOn numbers, cites and dates the report, and names its bulletin. It ends the feed's doubts.
func (d *decision) finishOn(basis record.Basis) {
	d.Seq = uint64(nextSeq(d.history.Revision, &d.Observation, d.began(), d.Outcome == Gone))
	if d.Outcome == Gone && !wasListed(d.history) {
		d.Seq &^= uint64(hashBits)
	}
	d.history.Revision++
	d.Cites = d.cite(&d.Report, d.pass.list)
	switch {
	case d.Repeats != nil: // no list of the loader's dates it
		d.Cites, d.dating = d.cite(&d.Report, answer.List{}), undated
	case d.ObservedAt.IsZero():
		d.dating = imported
	}
	if d.series != "" {
		if d.Seq &^= record.AgainBit; d.isAgain() {
			d.Seq |= record.AgainBit
		}
		d.Bulletin, d.Shareable = d.editionAfter(1).NameOn(basis), !d.HomeOnly // it comes from the file, whoever else has told it at home
	}
	d.said = nil
}

// isAgain reports whether the report's value is all that the feed says, to all whom the report reaches.
func (d *decision) isAgain() bool {
	return slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return !l.Weak && (d.HomeOnly || !l.HomeOnly) }) &&
		!slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return !l.Weak && (l.Value != d.value || l.Unseen) })
}
