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
// A ruling against the warning is left in peace.
func (d *decision) hasAged() bool {
	if !d.isWarning() || d.Own || d.history.Here&answer.Overruled != 0 {
		return false
	}
	return !slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		if l.Weak || !d.says(&l) || l.HomeOnly && !d.HomeOnly {
			return false
		}
		weightless := d.history.Repeat != nil && l == *d.history.Repeat
		return weightless || d.list.At.Sub(cmp.Or(l.ObservedAt, l.Earliest, d.listOf(&l).At)).Abs() <= d.rule.Window
	})
}

// redate keeps a row that has turned to a warning from being dated before the change. If the feed has given
// another value for the row's time or a later one, that time is not when this value was seen.
// No other value is made younger, as it would then end the hazards that others have seen since the row's time.
func (d *decision) redate() {
	if !d.timed || d.Own || d.pass.list.At.IsZero() {
		return
	}
	if !d.isWarning() {
		d.undate()
		return
	}
	own, at := d.ObservedAt, d.ObservedAt
	for i := range d.standing {
		switch l := &d.standing[i]; {
		case l.Weak || d.ObservedAt.After(l.ObservedAt):
		case !d.mapping.Snapshot && l.ObservedAt.After(d.ObservedAt):
			if d.rule.Sense(l.Value).Warns() { // an older row takes over a warning, and leaves it no older
				own, at = latest(own, l.ObservedAt), latest(at, cmp.Or(l.Redated, l.ObservedAt))
			}
		case !d.says(l) && d.place(l) == earlier:
			at = latest(at, d.listTime())
		case l.ObservedAt.Equal(d.ObservedAt):
			at = latest(at, l.Redated)
		}
	}
	if d.ObservedAt = at; at.After(own) {
		d.rowTime = own
	}
}

// maySoften reports whether the report is a warning, and another could be graver. If it is dated by its list and not
// by its row, it may have been seen at any time before the list, so it is given no age and can replace no such warning.
func (d *decision) maySoften() bool {
	return d.isWarning() && (len(d.rule.Hazards) == 0 || d.rule.Read(d.value).Value != d.rule.Hazards[0])
}

// undate gives no age to a row that follows a partner's redated warning, which the verdict would spare as provably later, even once it is replaced.
// It then ends no other witness's hazard. It keeps the warning's time, so that the row's next reports do the same.
func (d *decision) undate() {
	if d.rule.Sense(d.value).Warns() {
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
