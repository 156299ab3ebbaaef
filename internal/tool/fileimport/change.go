package fileimport

import (
	"bytes"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A decision is about one word of the file on one fact. It does no input or output.
type decision struct {
	*pass
	Report
	history  *answer.Listed
	rule     *treaty.Rule
	value    record.Value
	list     answer.List  // the file's or, if that has no time, the row's
	timed    bool         // the row has a time of its own
	rivals   []*statement // the file's less cautious rows that may be the newest
	standing []answer.Listing
	said     []answer.Listing // those, and the open doubts
}

func (p *pass) decide(r Report, h *answer.Listed) *decision {
	d := &decision{pass: p, Report: r, history: h, value: valueOf(&r.Observation), list: p.list, timed: !r.ObservedAt.IsZero()}
	d.rule = p.ruleOf(&r.Observation)
	if !d.timed && r.Repeats == nil {
		d.ObservedAt = p.asOf
	}
	if d.list.At.IsZero() {
		d.list.At, d.list.Day = d.ObservedAt, p.mapping.MayBeDate(d.ObservedAt)
	}
	// A home-only report can change nothing in a partner's picture.
	d.said = slices.DeleteFunc(slices.Concat(h.Standing, h.Doubts), func(l answer.Listing) bool { return r.HomeOnly && l.OnlyAbroad })
	d.standing = slices.DeleteFunc(slices.Clone(d.said), func(l answer.Listing) bool { return l.Doubt })
	return d
}

// row compares a statement with what the feed says of its fact.
func (p *pass) row(s *statement, h *answer.Listed, rivals ...*statement) Report {
	r := Report{Observation: *s, Row: int(s.Seq), Outcome: Changed, original: s.Cites}
	p.keepEnd(&r.Observation, h)
	r.ObservedAt, r.Value = p.withSeconds(s, h), p.asTheFeedSpells(s, h)
	d := p.decide(r, h)
	switch d.rivals = rivals; {
	case len(d.standing) > 0:
	case s.Withdrawn && len(d.said) == 0 && !d.isAwaited():
		return Report{}
	case h.Ended != nil && h.Ended.Value == d.value && d.place(h.Ended) == same:
		return Report{Outcome: Unchanged}
	default:
		d.Outcome = New
	}
	if d.settle(); d.isListing() || d.Outcome == Unchanged || d.Outcome == Unread {
		for _, v := range d.disputed() {
			d.suspect(v)
		}
	}
	if s.Withdrawn && d.Outcome == Unchanged {
		d.Outcome = ""
	}
	return d.Report
}

// withSeconds returns a row's time, with the seconds that a spreadsheet may have dropped since the feed had it.
// A less cautious row is given none, as it may truly be the older.
func (p *pass) withSeconds(s *statement, h *answer.Listed) time.Time {
	at := s.ObservedAt
	for i := range h.Standing {
		if l := &h.Standing[i]; !l.Weak && l.ObservedAt.After(s.ObservedAt) && l.ObservedAt.Truncate(time.Minute).Equal(s.ObservedAt) {
			rule := p.ruleOf(s)
			if new(rule.Read(l.Value)).Graver(new(rule.Read(valueOf(s)))) {
				return s.ObservedAt
			}
			at = latest(at, l.ObservedAt)
		}
	}
	return at
}

// asTheFeedSpells returns a row's value. A harmless one that the treaty reads as the feed's is no news, so it takes that spelling.
func (p *pass) asTheFeedSpells(s *statement, h *answer.Listed) record.Value {
	if slices.ContainsFunc(h.Standing, func(l answer.Listing) bool { return !l.Weak && l.Value == s.Value }) {
		return s.Value
	}
	for _, l := range h.Standing {
		if rule := p.ruleOf(s); !l.Weak && !l.HasGone() && rule.Graded() && rule.Sense(l.Value) == treaty.Clear && rule.Read(l.Value) == rule.Read(valueOf(s)) {
			return l.Value
		}
	}
	return s.Value
}

// missing decides about a fact that the feed has reported, and on which the file has no row.
// That a thing has gone is said once: it is no sighting, so it answers no other witness.
func (p *pass) missing(h *answer.Listed) (Report, error) {
	if !p.showsGone(h.Thing) && !p.onlyBringsAnEndForward(h) {
		return p.unmentioned(h), nil
	}
	d := p.decide(Report{Outcome: Gone, absent: wasListed(h), Observation: intake.Observation{
		Thing: h.Thing, Attribute: h.Attribute, HomeOnly: p.mapping.HomeOnly || h.KeptHome,
	}}, h)
	if beyond, err := d.isBeyond(); beyond || err != nil {
		d.Outcome = ""
		return d.Report, err
	}
	if d.isLastingName() {
		return Report{}, nil
	}
	d.say(p.mapping.Gone(h.Attribute))
	// It has left one list, which is no all-clear for what the body's other lists still say. Nor has a thing gone that was never listed.
	if slices.ContainsFunc(h.Siblings, func(v record.Value) bool { return d.graver(v, d.value) }) || !d.absent {
		d.say(record.Value{Kind: record.Withdrawn})
	}
	if len(d.said) == 0 && !d.isAwaited() && (h.Ended == nil || d.says(h.Ended)) {
		return Report{}, nil
	}
	if p.yieldToPlan(&d.Observation); slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return l.HasGone() && d.movesTheEndOf(&l) }) || !p.showsGone(h.Thing) {
		d.absent = false // it went with an earlier list, or may not have gone
	}
	if d.settle(); d.Outcome == Unchanged || d.Outcome == Older {
		d.Outcome = ""
	}
	return d.Report, nil
}

// isLastingName reports whether a fact is the name of a thing which has a value once it has gone, and so is still shown and sought.
func (d *decision) isLastingName() bool {
	return d.Attribute == "name" && d.rule.Descriptive && d.scope.Reads(d.Attribute) && d.scope.OutlastsItsRow() && d.mapping.Gone(d.Attribute).Kind == record.Withdrawn &&
		!slices.ContainsFunc(d.said, func(l answer.Listing) bool { return l.Doubt || !d.scope.Names(d.Thing, l.ID != "") })
}

// onlyBringsAnEndForward reports whether the feed already says what a thing's going would, and the file plans an earlier end for that.
func (p *pass) onlyBringsAnEndForward(h *answer.Listed) bool {
	gone := statement{Thing: h.Thing, Attribute: h.Attribute, Value: p.mapping.Gone(h.Attribute)}
	p.yieldToPlan(&gone)
	until, planned := record.UntilOf(gone.Until)
	return planned && len(h.Standing) > 0 && !slices.ContainsFunc(slices.Concat(h.Standing, h.Doubts), func(l answer.Listing) bool {
		return l.Value != gone.Value || !l.Doubt && l.Until != 0 && l.Until <= until
	})
}

func (d *decision) say(v record.Value) {
	d.value = v
	d.Report.say(v)
}

// settle gives the report its outcome and, if it is one to send, its number and name.
func (d *decision) settle() {
	newest, agreed := earlier, false
	for i := range d.said {
		if l := &d.said[i]; !l.Weak && (!l.Doubt || !d.says(l)) {
			if agreed = agreed || d.says(l); d.HomeOnly || !l.HomeOnly || !d.says(l) { // what stayed at home has yet to be shared
				newest = max(newest, d.place(l))
			}
			d.stranded = d.stranded || l.Firm && !d.says(l) && (d.Withdrawn || d.Outcome == Gone)
		}
	}
	unproven := newest == unordered || d.line.unordered || d.mayPrecedeItsTurn()
	inDoubt := unproven || d.line.behind
	superseded, lifts := newest == later, d.ends(true, d.rule.Lifts)
	d.milder = lifts && d.ends(true, func(y, x record.Value) bool { return d.graver(x, y) })
	if d.timed && d.mapping.Snapshot && !d.isWhole() { // the row that stands may be among the wrong ones
		inDoubt = inDoubt || slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return l.ObservedAt.After(d.ObservedAt) && !seq(l.Seq).gone() })
	}
	if d.timed && !d.mapping.Snapshot { // a list that confirmed the row would have had the time that stands
		sighted := d.isNewSighting()
		inDoubt = sighted && d.refusing || !sighted && (inDoubt || d.mayBeOlder())
		superseded = superseded && (!sighted || lifts)
	}
	switch {
	case superseded && !agreed:
		if d.Outcome = Older; d.mayBeFresh() && !d.Withdrawn && d.isWarning() {
			d.suspect(d.value)
		}
	case superseded:
		d.Outcome = Unchanged
	case d.hidesAHazard() && (d.milder || !inDoubt || !lifts):
		if d.Outcome = Unread; !d.Withdrawn {
			d.suspect(d.value)
		}
		d.noteGap()
	case d.isShown():
		d.restate(inDoubt)
	case (lifts || d.rule.Sense(d.value) == treaty.Clear) && d.hasAWrongRow():
		d.hold(true)
		d.Outcome = Rivalled
	case !inDoubt || !lifts:
		d.liftsHere, d.liftsAbroad = lifts, d.ends(false, d.rule.Lifts)
		d.tell()
	case agreed:
		d.Outcome = Unchanged
	default:
		d.hold(unproven)
	}
}

// hold decides about a word that would lift the feed's, and may be the older. A blank is neither more nor less cautious than a limit.
func (d *decision) hold(unproven bool) {
	if d.HomeOnly = d.HomeOnly || !d.ends(false, d.rule.Lifts); unproven || !d.milder {
		d.suspect(d.value)
	}
	if d.Outcome = Older; unproven && d.milder {
		d.Outcome = Held
	}
}

// hasAWrongRow reports whether another row of the thing has been left out. That one may be the newest, and the more cautious.
// A row whose id is wrong may be any thing's, and a page that was not read may have the row of another id that gave the feed its word.
func (d *decision) hasAWrongRow() bool {
	row := intake.Observation{Thing: d.Thing, Attribute: d.Attribute}
	if d.timed {
		row.ObservedAt = d.ObservedAt
	}
	if d.nameless.MayFollow(d.mapping, &row).MayWarn(d.rule, d.value) {
		return true
	}
	if d.partial != "" && slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		return l.ID != "" && !bytes.Equal(idCite(l.ID), d.original) && d.rule.Lifts(d.value, l.Value)
	}) {
		return true
	}
	_, has := d.misread.Load(d.Thing)
	return (has || d.jumble.MayName(d.Thing)) && !d.Own
}

// place puts a claim's list beside the report's. Where each row is a list to itself, a doubt is of none.
func (d *decision) place(l *answer.Listing) place {
	if l.Doubt && d.pass.list.At.IsZero() {
		return earlier
	}
	return d.placeOf(d.listOf(l), d.list, d.present)
}

// mayPrecedeItsTurn reports whether the file has no time, and the row's is no later than one that may have been left alone.
func (d *decision) mayPrecedeItsTurn() bool {
	return d.timed && !d.Own && d.pass.list.At.IsZero() && slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		return !l.Weak && (!l.Redated.IsZero() || len(d.said) > len(d.standing)) && !d.ObservedAt.After(l.ObservedAt)
	})
}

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
	case d.Outcome == Gone || d.Withdrawn:
		return !d.movesTheEndOf(l)
	case d.followsAGap():
		return false
	case l.Seq == 0: // a summary's entry has no seq
		return !d.began().After(d.listOf(l).At)
	case l.Lesser || !d.isDescribedBy(l):
		return false
	}
	// A row's own later time is a new sighting. A new file's is not, or every poll would report all its rows.
	mended := d.mapping.Snapshot && !l.List.At.IsZero() && d.ObservedAt.Before(l.ObservedAt)
	return !d.timed || !d.ObservedAt.After(l.ObservedAt) && !mended
}

// movesTheEndOf reports whether a thing that has gone has a claim's value, and has since had a row planned, moved or called off.
func (d *decision) movesTheEndOf(l *answer.Listing) bool {
	until, _ := record.UntilOf(d.Until)
	return !d.Withdrawn && l.Value == d.value && l.Until != until && (until != 0 || l.HasGone())
}

// isDescribedBy reports whether a claim was of the same row. Earlier releases left a period's start out of that.
func (d *decision) isDescribedBy(l *answer.Listing) bool {
	began := d.began()
	return seq(l.Seq).describes(&d.Observation, began) || !began.After(l.List.At) && seq(l.Seq).describes(&d.Observation, time.Time{})
}

// isShown reports whether some claim stands for the report, and it would end nothing that says otherwise, or may come to.
func (d *decision) isShown() bool {
	shown, told, opposed, corrects := false, false, false, false
	for i := range d.said {
		l := &d.said[i]
		opposes := !d.says(l) && !l.Firm && !d.ignores(l)
		if l.Doubt {
			opposes = opposes && d.place(l) <= same && !slices.Contains(d.disputed(), l.Value)
			corrects = corrects || opposes && d.place(l) == same
		}
		if opposed = opposed || opposes; !l.Doubt && d.standsFor(l) {
			// A second telling of one list outranks nothing that the first did not.
			shown, told = true, told || d.series != "" && d.place(l) == same
		}
	}
	return shown && (told || !opposed) && !corrects && !d.isAwaited()
}

// isAwaited reports whether an older list has given notice of a report, which only this one's can outrank when it lands.
// The list's own notice counts too, as it may have superseded that one.
func (d *decision) isAwaited() bool {
	return slices.ContainsFunc(d.history.Notices, func(l answer.Listing) bool { return d.place(&l) <= same })
}

// ignores reports whether a claim is the bulletin of a later list, by a teller who can hold none back.
func (d *decision) ignores(l *answer.Listing) bool {
	edition, _ := record.EditionOf(l.Bulletin)
	return l.Weak && l.Bulletin != "" && edition.Stated > d.edition().Stated
}

// ends reports whether the report stands in some relation to anything that the feed says, with its home-only claims or without.
func (d *decision) ends(atHome bool, so func(report, feeds record.Value) bool) bool {
	silent := true
	for _, l := range d.said {
		if !l.Weak && (atHome || !l.HomeOnly) {
			if silent = silent && l.Doubt; so(d.value, l.Value) {
				return true
			}
		}
	}
	return silent && (d.mapping.Snapshot || d.refusing) && so(d.value, d.mapping.Gone(d.Attribute)) // silence says that the thing has gone
}

// restate confirms an unchanged value. It is reported again only in the place of a list that the loader may not see,
// or to show that a ruling's time has passed.
func (d *decision) restate(inDoubt bool) {
	d.confirm()
	// A confirmation will not do, since a ruling covers that of a list from before its end.
	lapsed := d.history.Lapsed && !d.Own && !d.Withdrawn && !d.rule.AllClear(d.value)
	if !lapsed && !d.history.Displaced || inDoubt && !d.rule.Sense(d.value).Warns() ||
		slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return d.says(&l) && !l.Weak && d.place(&l) != earlier }) {
		d.Outcome = Unchanged
		return
	}
	confirmed := len(d.more)
	d.tell()
	d.Outcome = Restated
	for i, r := range d.sent() { // what only home-only records prompt stays at home
		if (i == 0 || i > confirmed) && (!lapsed || !d.history.LapsedAbroad) {
			r.HomeOnly, r.Shareable = true, false
		}
	}
}
