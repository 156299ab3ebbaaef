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

// A list reports a value once, at the time that it gives for it. Whatever else may be so is a doubt at the list's time:
// that the value still holds, that its row's time was left alone, or that a rival is the newer. The rule weighs the rest.

// doubt adds a doubt to the report. It follows the report's number, so that only the feed's next word ends it.
func (d *decision) doubt(v record.Value) {
	r := Report{Outcome: Doubted, Row: d.Row, Observation: intake.Observation{
		Thing: d.Thing, Attribute: d.Attribute, Doubt: true, HomeOnly: d.HomeOnly, ObservedAt: d.asOf, Bulletin: d.Bulletin,
	}}
	if v == d.value {
		r.Until = d.vouchesUntil()
	}
	if r.say(v); d.timed && !d.Own { // so that one batch saves both
		r.ObservedAt = d.listTime()
	} else if r.ObservedAt.IsZero() {
		r.dating = imported
	}
	if past := earliest(d.holdsPast(), d.readAt()); v == d.value && r.dating == stated && past.After(r.ObservedAt) {
		r.ObservedAt = past
	}
	if d.series != "" && r.Bulletin == "" {
		r.Bulletin = d.editionAfter(0).Name()
	}
	d.history.Revision++
	r.Seq, r.Cites, r.Shareable = d.history.Revision<<record.RevisionShift, d.cite(&r, d.pass.list), r.Bulletin != "" && !r.HomeOnly
	d.more, d.said = append(d.more, r), append(d.said, answer.Listing{Value: v, Doubt: true, HomeOnly: r.HomeOnly, Bulletin: r.Bulletin})
}

// vouchesUntil returns the end that a doubt of the report's value states. A row with its own time is as old as that,
// or as its period's start, so its doubt at the list's time must not renew it.
func (d *decision) vouchesUntil() time.Time {
	fresh := d.rule.Freshness(new(d.rule.Read(d.value)), true)
	if !d.timed || d.Own || d.Withdrawn || fresh == 0 || !d.Until.IsZero() && d.rule.Sense(d.value).Warns() {
		return d.Until
	}
	due := latest(latest(d.ObservedAt, d.began()).Add(fresh-d.accuracy()), time.Unix(1, 0)) // no end is earlier
	return earliest(due, cmp.Or(d.Until, due))
}

// readAt returns when the file was read, by the loader's clock.
func (d *decision) readAt() time.Time { return d.read.Earliest.Add(-d.options.Clock.ahead) }

// suspect adds a doubt, unless the feed has it open.
func (d *decision) suspect(v record.Value) {
	if !slices.ContainsFunc(d.said, func(l answer.Listing) bool { return l.Doubt && l.Value == v && d.serves(&l) }) {
		d.doubt(v)
	}
}

// serves reports whether a claim reaches as far as the report would, and is of as high a class.
func (d *decision) serves(l *answer.Listing) bool { return !l.Lesser && (d.HomeOnly || !l.HomeOnly) }

// listTime returns the list's time by the loader's clock. Of a file that has none, all that is known is that it has been written by now.
func (d *decision) listTime() time.Time {
	if d.pass.list.At.IsZero() {
		return d.readAt()
	}
	return d.list.At.Add(-d.list.Ahead)
}

// holdsPast returns a time before which nothing says that the file's word is over, even if its list is older:
// the latest that its period can have begun, or the thing's leaving another list.
func (d *decision) holdsPast() time.Time {
	term := d.warningsTerm()
	past := term.BegunBy
	if past.After(term.Began) && slices.ContainsFunc(d.said, func(l answer.Listing) bool {
		return l.Value == d.value && d.serves(&l) && d.listOf(&l).At.Equal(d.list.At) && !term.Began.After(l.Latest)
	}) {
		past = term.Began // other zones are allowed for once, or each load of one list would be news
	}
	if d.rule.NeedsEvidence(new(d.rule.Read(d.value))) {
		past = latest(past, d.history.Left)
	}
	return earliest(past, d.read.Earliest)
}

// holdsUntil returns the latest time at which the file's word may have been true, or zero if only its row's time counts.
func (d *decision) holdsUntil(timeLeftAlone bool) (until time.Time) {
	describes := d.rule.Type == treaty.TypeTime || d.rule.Type == treaty.TypeText && len(d.rule.Hazards) == 0
	if d.Own || d.Withdrawn || d.Outcome == Gone || describes && len(d.rule.Clear) == 0 || d.timed && d.rule.AllClear(d.value) {
		return until
	}
	if until = d.read.Earliest; !d.asOf.IsZero() {
		until = earliest(until, d.asOf.Add(d.mapping.Accuracy))
	}
	past := d.holdsPast()
	if until = latest(until, past); !d.timed || timeLeftAlone {
		return until
	}
	// It outranks less cautious rows, and the thing's leaving another list, so it must be as new as they are.
	rivalled := latest(d.history.Left, past)
	for _, s := range d.rivals {
		if s.ObservedAt.IsZero() {
			return until
		}
		rivalled = latest(rivalled, s.ObservedAt)
	}
	return earliest(until, rivalled)
}

// confirm says that an unchanged value still holds, if a report from before the list could set the feed's last word aside.
func (d *decision) confirm() {
	var last time.Time
	for i := range d.said {
		if l := &d.said[i]; l.Value == d.value && d.serves(l) {
			// A date alone is shared by all of that day's files.
			if d.listOf(l).At.Equal(d.list.At) && !d.timed && !d.holdsPast().After(d.list.At) && (!d.list.Day || l.List.File == d.list.File) {
				return
			} else if l.Latest.Sub(d.present) <= d.rule.Window { // or the clocks have been set back
				last = latest(last, l.Latest)
			}
		}
	}
	if until := d.holdsUntil(false); !until.IsZero() && until.Sub(last) > d.rule.Window || d.mayFollowALostList(last) {
		d.doubt(d.value)
		d.more[len(d.more)-1].Outcome = Confirmed
	}
}

// confirmedAt returns when a list that is no later last confirmed the report's value, by the loader's clock, or zero.
func (d *decision) confirmedAt() (at time.Time) {
	for _, l := range d.said {
		if list := d.listOf(&l); l.Doubt && l.Value == d.value && !l.Weak && (d.HomeOnly || !l.HomeOnly) && d.place(&l) <= same {
			at = latest(at, cmp.Or(l.ObservedAt, list.At.Add(-list.Ahead)))
		}
	}
	return earliest(at, d.listTime())
}

// confirmAsOf says again a confirmation that the report ends. A thing that has gone is no sighting, so it gets no newer one.
func (d *decision) confirmAsOf(at time.Time) {
	d.doubt(d.value)
	r := &d.more[len(d.more)-1]
	r.Outcome, r.ObservedAt, r.dating = Confirmed, at, stated
}

// mayFollowALostList reports whether a list that the network has lost may lie between the feed's last word and this one, and have lifted it.
func (d *decision) mayFollowALostList(last time.Time) bool {
	return last.Before(d.lost) && !d.Own && !d.Withdrawn && d.rule.Graded() && !d.rule.AllClear(d.value) && d.rule.Sense(d.value) != treaty.Unlisted &&
		!d.pass.list.At.IsZero() && !slices.ContainsFunc(d.said, func(l answer.Listing) bool { return d.says(&l) && d.serves(&l) && d.place(&l) != earlier })
}

// doubtItsTime covers a row that has changed while its time was left alone. That may be so of any row,
// except one whose time has moved on, in a file that has no time of its own. It also covers one that holds past its list's time, or has kept an earlier list's.
func (d *decision) doubtItsTime(sighted, untouched bool) {
	if (d.timed || untouched || d.holdsPast().After(d.list.At)) && d.holdsUntil(!sighted || !d.pass.list.At.IsZero()).Sub(d.ObservedAt) > d.rule.Window {
		d.doubt(d.value)
		d.more[len(d.more)-1].Outcome = Confirmed
	}
}

// disputed returns the other values that rows of the same id give, at times which nothing orders.
func (d *decision) disputed() (values []record.Value) {
	for _, s := range d.rivals {
		unheard := d.Outcome == Unread && !s.Withdrawn && d.rule.NeedsEvidence(new(d.rule.Read(s.Value))) // under whichever id
		if unheard || string(s.Cites) == string(d.original) && (!s.Withdrawn || !d.outlasts(&d.Observation, s) || !d.mapping.Follows(s.ObservedAt, d.ObservedAt)) {
			values = append(values, valueOf(s))
		}
	}
	return values
}
