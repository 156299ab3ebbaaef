package importer

import (
	"cmp"
	"slices"

	"entente/internal/answer"
)

// hasAged reports whether the file confirms a warning whose claims are so old that an all-clear from before
// the file could answer them. One may still be on its way, so the file must leave its own word on the fact.
// A ruling against the warning is left in peace.
func (d *decision) hasAged() bool {
	if !d.rule.Sense(d.value).Warns() || d.Own || d.history.Here&answer.Overruled != 0 {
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

// redate keeps a row that has turned more cautious from being dated before the change. If the feed has given
// another value for the row's time or a later one, that time is not when this value was seen.
func (d *decision) redate() {
	if !d.timed || d.Own || d.pass.list.At.IsZero() {
		return
	}
	own, at := d.ObservedAt, d.ObservedAt
	for i := range d.standing {
		switch l := &d.standing[i]; {
		case l.Weak || d.ObservedAt.After(l.ObservedAt):
		case !d.says(l) && !d.rule.Sense(d.value).Warns() && !d.graver(d.value, l.Value):
		case !d.mapping.Snapshot && l.ObservedAt.After(d.ObservedAt):
			if d.rule.Sense(l.Value).Warns() { // an older row takes over a warning, and leaves it no older
				own, at = latest(own, l.ObservedAt), latest(at, cmp.Or(l.Redated, l.ObservedAt))
			}
		case !d.says(l) && d.place(l) == earlier:
			at = latest(at, d.list.At.Add(-d.list.Ahead))
		case l.ObservedAt.Equal(d.ObservedAt):
			at = latest(at, l.Redated)
		}
	}
	if d.ObservedAt = at; at.After(own) {
		d.rowTime = own
	}
}

// confirms reports whether the report's value is all that the feed says, to all whom the report reaches.
func (d *decision) confirms() bool {
	return slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return !l.Weak && (d.HomeOnly || !l.HomeOnly) }) &&
		!slices.ContainsFunc(d.standing, func(l answer.Listing) bool { return !l.Weak && (l.Value != d.value || l.Unseen) })
}
