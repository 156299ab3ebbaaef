package importer

import (
	"cmp"
	"slices"
	"time"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/treaty"
)

// An Outcome is what becomes of a row's word on one fact, or of a fact that has no row.
type Outcome string

// The outcomes. The first four are reports.
const (
	New       Outcome = "new"
	Changed   Outcome = "changed"
	Gone      Outcome = "gone"
	Restated  Outcome = "restated" // unchanged, but a warning that has aged, or other claims stand against it
	Unchanged Outcome = "unchanged"
	Older     Outcome = "older"    // than what the feed has said, or may have confirmed
	Held      Outcome = "held"     // less cautious than the feed, and not known to be newer
	Rivalled  Outcome = "rivalled" // less cautious than another row, and not known to be newer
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

	dating    dating
	vagueness time.Duration // added to the mapping's accuracy
	original  []byte        // the id that a crosswalk replaced, as it is cited
	rowTime   time.Time     // if it is dated otherwise
	stranded  bool          // see Summary
	beyond    bool          // see Summary
	lifts     graver        // what it ends
}

// restateAfter is how often a list repeats a value that the verdict goes on outweighing.
const restateAfter = 10 * time.Minute

// A decision is about one word of the file on one fact. It does no input or output.
type decision struct {
	*pass
	Report
	history  *answer.Listed
	rule     *treaty.Rule
	value    record.Value
	list     answer.List // the file's or, if that has no time, the row's
	timed    bool        // the row has a time of its own
	standing []answer.Listing
}

func (p *pass) decide(r Report, h *answer.Listed) *decision {
	d := &decision{pass: p, Report: r, history: h, value: valueOf(&r.Observation), list: p.list, timed: !r.ObservedAt.IsZero()}
	d.rule, d.standing = p.treaty.Rule(record.KindOf(r.Thing), r.Attribute), h.Standing
	if !d.timed && r.Repeats == nil {
		d.ObservedAt = p.asOf
	}
	if d.list.At.IsZero() {
		d.list.At, d.list.Day = d.ObservedAt, p.mapping.MayBeDate(d.ObservedAt)
	}
	if r.HomeOnly { // it can change nothing in a partner's picture
		d.standing = slices.DeleteFunc(slices.Clone(h.Standing), func(l answer.Listing) bool { return l.OnlyAbroad })
	}
	return d
}

// row compares a statement with what the feed says of its fact.
func (p *pass) row(s *statement, h *answer.Listed) Report {
	r := Report{Observation: *s, Row: int(s.Seq), Outcome: Changed, original: s.Cites}
	r.ObservedAt = p.withSeconds(s, h)
	d := p.decide(r, h)
	switch {
	case len(d.standing) > 0:
	case s.Withdrawn:
		return Report{}
	case h.Ended != nil && h.Ended.Value == d.value && d.place(h.Ended) == same:
		return Report{Outcome: Unchanged}
	default:
		d.Outcome = New
	}
	if d.settle(); s.Withdrawn && d.Outcome == Unchanged {
		return Report{stranded: d.stranded}
	}
	return d.Report
}

// missing decides about a fact that the feed has reported, and on which the file has no row.
// That a thing has gone is said once: it is no sighting, so it answers no other witness.
func (p *pass) missing(h *answer.Listed) (Report, error) {
	d := p.decide(Report{Outcome: Gone, Observation: intake.Observation{
		Thing: h.Thing, Attribute: h.Attribute, HomeOnly: p.mapping.HomeOnly || h.KeptHome,
	}}, h)
	d.say(p.mapping.Gone(h.Attribute))
	if !d.options.Replace {
		if instead, err := d.narrow(); instead != nil || err != nil {
			return *cmp.Or(instead, new(Report)), err
		}
	}
	// It has left one list, which is no all-clear for what the body's other lists still say.
	if slices.ContainsFunc(h.Siblings, func(v record.Value) bool { return d.graver(v, d.value) }) {
		d.say(record.Value{Kind: record.Withdrawn})
	}
	if len(d.standing) == 0 && (h.Ended == nil || d.says(h.Ended)) {
		return Report{}, nil
	}
	if d.settle(); d.Outcome == Unchanged || d.Outcome == Older {
		return Report{stranded: d.stranded}, nil
	}
	return d.Report, nil
}

func (d *decision) say(v record.Value) {
	if d.value, d.Value, d.Withdrawn = v, v, v.Kind == record.Withdrawn; d.Withdrawn {
		d.Value = record.Value{}
	}
}

// settle gives the report its outcome and, if it is one to send, its number and name.
func (d *decision) settle() {
	newest, agreed := earlier, false
	for i := range d.standing {
		if l := &d.standing[i]; !l.Weak {
			if agreed = agreed || d.says(l); d.HomeOnly || !l.HomeOnly || !d.says(l) { // what stayed at home has yet to be shared
				newest = max(newest, d.place(l))
			}
			d.stranded = d.stranded || l.Firm && !d.says(l) && (d.Withdrawn || d.Outcome == Gone)
		}
	}
	unproven := newest == unordered || d.line.unordered || d.mayPrecedeItsTurn()
	inDoubt := unproven || d.line.behind
	superseded, lifts := newest == later, d.gravest(true)
	if d.timed && d.mapping.Snapshot && !d.isWhole() { // the row that stands may be among the wrong ones
		inDoubt = inDoubt || slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return l.ObservedAt.After(d.ObservedAt) && !seq(l.Seq).gone() })
	}
	if d.timed && !d.mapping.Snapshot { // a list that confirmed the row would have had the time that stands
		sighted := d.isNewSighting()
		inDoubt = sighted && d.refusing || !sighted && (inDoubt || d.mayBeOlder())
		superseded = superseded && (!sighted || lifts != nil)
	}
	switch copied := d.otherCopy(); {
	case superseded && !agreed:
		d.Outcome = Older
	case superseded || copied != "" && agreed:
		d.Outcome = Unchanged
	case d.isShown():
		d.restate(inDoubt)
	case copied != "":
		d.finish()
		d.Bulletin = copied
	case !inDoubt || lifts == nil && !d.blanksALimit():
		d.lifts = graver{here: lifts, abroad: d.gravest(false)}
		d.finish()
	case agreed:
		d.Outcome = Unchanged
	case unproven:
		d.Outcome = Held
	default:
		d.Outcome = Older
	}
}

// blanksALimit reports whether the report is a blank cell where the feed has a restriction or a number.
func (d *decision) blanksALimit() bool {
	return d.Withdrawn && d.Outcome != Gone &&
		slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return !l.Weak && d.rule.Lifts(d.value, l.Value) })
}

func (d *decision) place(l *answer.Listing) place { return d.placeOf(d.listOf(l), d.list, d.present) }

func (d *decision) graver(x, y record.Value) bool {
	return new(d.rule.Read(x)).Graver(new(d.rule.Read(y)))
}

// says reports whether a claim has the file's value.
func (d *decision) says(l *answer.Listing) bool {
	return l.Value == d.value || d.Outcome == Gone && seq(l.Seq).gone()
}

// mayBeOlder reports whether the feed has had a row that may be later than this one, whether or not that still stands.
func (d *decision) mayBeOlder() bool {
	rivals := func(t time.Time) bool { return !d.ObservedAt.Equal(t) && !d.mapping.Follows(d.ObservedAt, t) }
	return rivals(d.history.Seen) || slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return !l.Weak && rivals(l.ObservedAt) })
}

// isNewSighting reports whether the row's own time is after those of all that the feed has had.
func (d *decision) isNewSighting() bool {
	return len(d.standing) > 0 && d.mapping.Follows(d.ObservedAt, d.history.Seen) && !slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		return l.ObservedAt.IsZero() || !d.mapping.Follows(d.ObservedAt, l.ObservedAt)
	})
}

// standsFor reports whether a claim does all that the report would.
func (d *decision) standsFor(l *answer.Listing) bool {
	switch {
	case !d.says(l) || l.HomeOnly && !d.HomeOnly || d.mayGoUnseen(l) && d.place(l) == earlier:
		return false
	case d.Outcome == Gone || d.Withdrawn || l.Seq == 0: // a summary's entry has no seq
		return true
	case l.Lesser || !seq(l.Seq).describes(&d.Observation):
		return false
	}
	// Where rows are ordered by their times, a warning that has none is as new as its list.
	if !d.timed && d.mapping.TimesRows() && !d.mapping.Snapshot && d.rule.Sense(d.value).Warns() &&
		d.place(l) == earlier && d.list.At.Sub(d.listOf(l).At) >= restateAfter {
		return false
	}
	// A row's own later time is a new sighting. A new file's is not, or every poll would report all its rows.
	mended := d.mapping.Snapshot && !l.List.At.IsZero() && d.ObservedAt.Before(l.ObservedAt)
	return !d.timed || !d.ObservedAt.After(l.ObservedAt) && !mended
}

// isShown reports whether some claim stands for the report, and it would replace none that says otherwise.
func (d *decision) isShown() bool {
	shown, told, opposed := false, false, false
	for i := range d.standing {
		l := &d.standing[i]
		if d.standsFor(l) {
			// A second telling of one list outranks nothing that the first did not.
			shown, told = true, told || d.series != "" && d.place(l) == same
		}
		opposed = opposed || !d.says(l) && !l.Firm && !d.ignores(l)
	}
	return shown && (told || !opposed)
}

// ignores reports whether a claim is the bulletin of a later list, by a teller who can hold none back.
func (d *decision) ignores(l *answer.Listing) bool {
	edition, _ := record.EditionOf(l.Bulletin)
	return l.Weak && l.Bulletin != "" && edition.Stated > d.edition().Stated
}

// gravest returns the most cautious thing that the feed says, with its home-only claims or without, if that is more so than the report.
func (d *decision) gravest(atHome bool) (lifts *record.Value) {
	consider := func(v record.Value) {
		if d.graver(v, d.value) && (lifts == nil || d.graver(v, *lifts)) {
			lifts = &v
		}
	}
	said := false
	for _, l := range d.standing {
		if !l.Weak && (atHome || !l.HomeOnly) {
			said = true
			consider(l.Value)
		}
	}
	if !said && (d.mapping.Snapshot || d.refusing) { // silence says that the thing has gone
		consider(d.mapping.Gone(d.Attribute))
	}
	return lifts
}

// otherCopy returns the name of the bulletin that stands, if that is another loader's copy of this very edition.
// Nothing says which is right, so the report takes that name too, and the fact is contested.
func (d *decision) otherCopy() string {
	if d.series == "" || d.list.Now || d.Withdrawn {
		return ""
	}
	name := d.edition().Name()
	agreed := slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return l.Value == d.value })
	differs := func(l answer.Listing) bool { return l.Value != d.standing[0].Value }
	if slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		return l.Bulletin != name || l.Weak || l.HomeOnly != d.HomeOnly || l.Value.Kind == record.Withdrawn || !l.ObservedAt.Equal(d.ObservedAt)
	}) || !agreed && slices.ContainsFunc(d.standing, differs) ||
		!slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return d.place(&l) == unordered }) {
		return ""
	}
	return name
}

// restate reports an unchanged value again if this list is news, and other claims stand against it or it has aged.
func (d *decision) restate(inDoubt bool) {
	prompting, aged := answer.Displaced, false
	if !d.timed && d.Outcome != Gone && !d.Withdrawn {
		prompting |= answer.Contradicted | answer.Outweighed
		aged = d.hasAged()
	}
	for i := range d.standing {
		switch l := &d.standing[i]; {
		case !d.says(l) || l.Weak:
		case d.place(l) != earlier && !d.isLaterThatDay(l) || inDoubt && !d.rule.Sense(d.value).Warns():
			prompting, aged = 0, false
		case d.list.At.Sub(d.listOf(l).At).Abs() < restateAfter:
			prompting &^= answer.Outweighed
		}
	}
	if !d.Own && !d.Withdrawn {
		prompting |= answer.Lapsed
	}
	vacated := d.mayAnswerLeaving() && (d.history.Here|d.history.Abroad)&answer.Vacated != 0
	if vacated {
		prompting |= answer.Vacated
	}
	shared := (aged || d.history.Abroad&prompting != 0) && !d.HomeOnly
	if !aged && d.history.Here&prompting == 0 && !shared {
		d.Outcome = Unchanged
		return
	}
	if vacated {
		d.rowTime, d.ObservedAt = d.ObservedAt, d.listTime()
	}
	d.finish()
	d.Outcome, d.HomeOnly, d.Shareable = Restated, !shared, shared && d.Shareable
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

// finish numbers, cites and dates the report, and names its bulletin.
func (d *decision) finish() {
	d.Seq = uint64(nextSeq(d.history.Revision, &d.Observation, d.Outcome == Gone))
	if d.redate(); !d.rowTime.IsZero() && d.maySoften() {
		d.reachBack()
	}
	d.Cites = d.cite(&d.Report, d.pass.list)
	switch {
	case d.Repeats != nil: // no list of the loader's dates it
		d.Cites, d.dating = d.cite(&d.Report, answer.List{}), undated
	case d.ObservedAt.IsZero():
		d.dating = imported
	}
	if d.series == "" {
		return
	}
	if d.Seq &^= record.AgainBit; d.confirms() {
		d.Seq |= record.AgainBit
	}
	// The same stated time gives the same name in every network, so that the second telling is a retelling.
	// A list that is known to follow an edition is its correction, whatever the clocks have said.
	edition := d.edition()
	if d.correctsApart { // so that it lies within the time in which the partner loaded its lists unseen
		edition.Stated++
	}
	for i := range d.standing {
		l := &d.standing[i]
		secret := l.HomeOnly && !d.HomeOnly && d.says(l) // there is no need to outrank it, which would tell its time
		if old, ok := record.EditionOf(l.Bulletin); ok && old.Compare(edition) >= 0 && !d.ignores(l) && !secret {
			edition.Stated, edition.Correction = old.Stated, old.Correction+1
		}
	}
	d.Bulletin, d.Shareable = edition.Name(), !d.HomeOnly // it comes from the file, whoever else has told it at home
}
