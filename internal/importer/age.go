package importer

import (
	"cmp"
	"slices"
	"time"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/treaty"
)

// isWarning reports whether the report's value could lose to an all-clear. A name or a time has none to lose to.
func (d *decision) isWarning() bool {
	describes := d.rule.Type == treaty.TypeTime || d.rule.Type == treaty.TypeText && len(d.rule.Hazards) == 0
	return d.rule.Sense(d.value).Warns() && (len(d.rule.Clear) > 0 || !describes)
}

// hasAged reports whether the file confirms a warning whose claims are so old that an all-clear from before
// the file could answer them. One may still be on its way, so the file must leave its own word on the fact.
// So must one that confirms a restriction, unless that would end a hazard. A ruling against either is left in peace, by those whom it binds.
func (d *decision) hasAged() bool {
	reached := d.history.Abroad
	if d.HomeOnly {
		reached = d.history.Here
	}
	if !d.isWarning() && reached&d.history.Here&answer.Exposed == 0 || d.Own || reached&answer.Overruled != 0 {
		return false
	}
	return !slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		if l.Weak || !d.says(&l) || l.HomeOnly && !d.HomeOnly {
			return false
		}
		weightless := d.history.Repeat != nil && l == *d.history.Repeat
		return weightless || !d.isLaterThatDay(&l) && d.list.At.Sub(cmp.Or(l.ObservedAt, l.Earliest, d.listOf(&l).At)).Abs() <= d.rule.Window
	})
}

// isLaterThatDay reports whether the file confirms a warning that another of the same date alone gave earlier in that day.
// That claim's stamp ends at its arrival, so what was seen since could answer it.
func (d *decision) isLaterThatDay(l *answer.Listing) bool {
	answerable := l.Latest.Add(d.rule.Window)
	return d.list.Day && l.List.Day && l.List.At.Equal(d.list.At) && l.List.File != d.list.File && !d.timed && d.isCautious() &&
		!l.Latest.IsZero() && answerable.Before(d.read.Earliest) && answerable.Before(d.list.At.Add(d.mapping.Accuracy-d.rule.Window))
}

// isCautious reports whether the report is a warning, or a restriction that is short of the all-clear.
func (d *decision) isCautious() bool { return d.isWarning() || d.rule.Restricts(d.value) }

// redate keeps a row that has turned to a warning or a restriction from being dated before the change. If the feed has given
// another value for the row's time or a later one, that time is not when this value was seen.
// No other value is made younger, as it would then end the hazards that others have seen since the row's time.
func (d *decision) redate() {
	if !d.timed || d.Own {
		return
	}
	if !d.isCautious() {
		d.undate()
		return
	}
	own, at, turned := d.ObservedAt, d.ObservedAt, d.listTime()
	if d.pass.list.At.IsZero() { // all that is known of the file is that it has been written by now
		turned = d.read.Earliest
	}
	if len(d.standing) == 0 && slices.ContainsFunc(d.sameThing, d.wasBlank) {
		at = latest(at, turned)
	}
	for i := range d.standing {
		switch l := &d.standing[i]; {
		case l.Weak || d.ObservedAt.After(l.ObservedAt):
		case !d.mapping.Snapshot && l.ObservedAt.After(d.ObservedAt):
			if d.rule.Sense(l.Value).Warns() { // an older row takes over a warning, and leaves it no older
				own, at = latest(own, l.ObservedAt), latest(at, cmp.Or(l.Redated, l.ObservedAt))
			}
		case !d.says(l) && d.place(l) != later:
			at = latest(at, turned)
		case l.ObservedAt.Equal(d.ObservedAt):
			at = latest(at, l.Redated)
		}
	}
	if d.ObservedAt = at; at.After(own) {
		d.rowTime = own
	} else {
		d.undate()
	}
}

// wasBlank reports whether a claim on another attribute shows that an earlier file had the row, with its time, and without this value.
func (d *decision) wasBlank(l answer.Listing) bool {
	before := d.place(&l) == earlier || d.pass.list.At.IsZero() && l.List.File != d.list.File
	return !l.Weak && l.ObservedAt.Equal(d.ObservedAt) && before
}

// mayPrecedeItsTurn reports whether the file has no time, and the row's is no later than that of a claim which was dated by its own file.
func (d *decision) mayPrecedeItsTurn() bool {
	return d.timed && d.pass.list.At.IsZero() && slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		return !l.Weak && !l.Redated.IsZero() && !d.ObservedAt.After(l.ObservedAt)
	})
}

// maySoften reports whether the report is cautious, and a warning could be graver, or its file has no time.
// The warning of an issuer that is not credible sets nothing aside, and does not hold: it has only its weight, which age would take.
func (d *decision) maySoften() bool {
	if issuer, _ := d.treaty.IssuerOf(d.series); d.series != "" && issuer.Class < d.rule.CredibleClass && d.isWarning() {
		return false
	}
	return d.isCautious() && (d.pass.list.At.IsZero() || len(d.rule.Hazards) == 0 || d.rule.Read(d.value).Value != d.rule.Hazards[0])
}

// reachBack widens the stamp of a report that is dated by its list to cover its row's time, so that it replaces
// nothing that was seen since. A batch has one accuracy, so the widths go up in steps.
func (d *decision) reachBack() {
	const widest = 365 * 24 * time.Hour // that a store takes
	for d.vagueness = time.Minute; d.vagueness < min(d.ObservedAt.Sub(d.rowTime), widest); {
		d.vagueness += d.vagueness / 4
	}
	if d.vagueness+d.mapping.Accuracy > widest {
		d.dating, d.vagueness = undated, 0
	}
}

// undate gives no age to a row that follows a partner's redated warning, which the verdict would spare as provably later, even once it is replaced.
// It then ends no other witness's hazard. It keeps the warning's time, so that the row's next reports do the same.
func (d *decision) undate() {
	if d.rule.Sense(d.value).Warns() || d.pass.list.At.IsZero() {
		return
	}
	at := latest(d.ObservedAt, d.history.Redated)
	for i := range d.standing {
		if l := &d.standing[i]; !l.Weak && !d.rule.Sense(l.Value).Warns() {
			at = latest(at, l.Redated)
		}
	}
	if at.After(d.ObservedAt) {
		d.rowTime, d.ObservedAt, d.dating = d.ObservedAt, at, undated
	}
}

// listTime returns the list's time by the loader's clock.
func (d *decision) listTime() time.Time { return d.list.At.Add(-d.list.Ahead) }

// mayAnswerLeaving reports whether a warning with a time of its own may be said again as of its list. That the
// thing has left another of the body's lists is no sighting, so it must not outlast what this one still says.
func (d *decision) mayAnswerLeaving() bool {
	return d.timed && !d.Own && d.isWarning() && d.listTime().After(d.ObservedAt) &&
		!slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
			return !l.Weak && (d.place(&l) > same || d.place(&l) == same && !l.Redated.IsZero())
		})
}

// confirms reports whether the report's value is all that the feed says, to all whom the report reaches.
func (d *decision) confirms() bool {
	return slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return !l.Weak && (d.HomeOnly || !l.HomeOnly) }) &&
		!slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return !l.Weak && (l.Value != d.value || l.Unseen) })
}

// withSeconds returns a row's time, with the seconds that a spreadsheet may have dropped since the feed had it.
// A less cautious row is given none, as it may truly be the older.
func (p *pass) withSeconds(s *statement, h *answer.Listed) time.Time {
	at := s.ObservedAt
	for i := range h.Standing {
		if l := &h.Standing[i]; !l.Weak && l.ObservedAt.After(s.ObservedAt) && l.ObservedAt.Truncate(time.Minute).Equal(s.ObservedAt) {
			rule := p.treaty.Rule(record.KindOf(s.Thing), s.Attribute)
			if new(rule.Read(l.Value)).Graver(new(rule.Read(valueOf(s)))) {
				return s.ObservedAt
			}
			at = latest(at, l.ObservedAt)
		}
	}
	return at
}
