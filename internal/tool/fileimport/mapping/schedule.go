package mapping

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/tool/fileimport/table"
)

// A moment is a start or an end. The zero moment is none.
type moment struct {
	at, from, to time.Time // in the mapping's zone: as written, and the earliest and latest that it can mean
	first, last  time.Time // in any zone, since a schedule may be in its event's own
}

func (m moment) given() bool { return !m.at.IsZero() }

// An interval is a time in which a row is in force.
type interval struct {
	start, end moment
	muddled    bool // its end was before its start, or nothing says which is its end
}

// A schedule is a row's intervals. With none, the row is always in force.
type schedule []interval

func (m *Mapping) scheduleOf(cells []table.Cell) (s schedule, err error) {
	add := func(start, end table.Cell, muddled bool) {
		from, badStart := m.momentOf(start)
		to, badEnd := m.momentOf(end)
		if err = errors.Join(err, badStart, badEnd); to.given() && to.to.Before(from.from) { // either may be the wrong one
			from.first, to, muddled = to.first, moment{}, true
		}
		s = append(s, interval{from, to, muddled})
	}
	starts, ends := at(cells, m.period.start).Places(), at(cells, m.period.end).Places()
	for i := range max(len(starts), len(ends)) {
		switch {
		case len(starts) > len(ends):
			add(starts[i], table.Cell{}, len(ends) > 0)
		case len(starts) < len(ends):
			add(table.Cell{}, ends[i], len(starts) > 0)
		default:
			add(starts[i], ends[i], false)
		}
	}
	for _, both := range at(cells, m.period.intervals).Items() {
		start, end, _ := strings.Cut(both.Text, "/")
		add(table.Cell{Text: start}, table.Cell{Text: end}, false)
	}
	if len(s) == 0 {
		return nil, err // it is always in force, so an exception can add nothing
	}
	for _, exception := range at(cells, m.period.exceptions).Items() {
		times, bad := hoursOf(exception.Text)
		err = errors.Join(err, bad)
		for pair := range slices.Chunk(times, 2) {
			add(pair[0], pair[1], false)
		}
	}
	return s, err
}

// hoursOf returns each start and end in an exception, which is a date and then any number of HH:MM-HH:MM.
func hoursOf(exception string) (times []table.Cell, _ error) {
	bad := fmt.Errorf("%.40q is not an exception such as 2027-01-31 09:00-17:00", exception)
	date, hours, _ := strings.Cut(exception, " ")
	day, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return nil, bad
	}
	for both := range strings.FieldsSeq(hours) {
		first, second, _ := strings.Cut(strings.Replace(both, "-24:00", "-00:00", 1), "-")
		start, badStart := time.Parse("15:04", first)
		end, badEnd := time.Parse("15:04", second)
		if badStart != nil || badEnd != nil {
			return nil, bad
		}
		if !end.After(start) {
			end = end.AddDate(0, 0, 1)
		}
		for _, t := range []time.Time{start, end} {
			on := day.Add(t.Sub(start.Truncate(24 * time.Hour)))
			times = append(times, table.Cell{Text: on.Format("2006-01-02T15:04")})
		}
	}
	return times, nil
}

var furthestEast, furthestWest = time.FixedZone("", 14*60*60), time.FixedZone("", -12*60*60)

// momentOf reads a time of a schedule. A date alone is all of its day. One of 1970 or before is how databases write none.
func (m *Mapping) momentOf(c table.Cell) (moment, error) {
	if c.Text == "" {
		return moment{}, nil
	}
	in := func(zone *time.Location) (time.Time, bool, error) {
		there := *m
		there.Calendar.Zone = zone
		return there.instant(c)
	}
	first, dateOnly, err := in(furthestEast)
	last, _, _ := in(furthestWest)
	if err != nil || last.Year() <= 1970 {
		return moment{}, err
	}
	slack := m.Accuracy
	if dateOnly {
		slack += halfADay
	}
	t := moment{at: last, first: first.Add(-slack), last: last.Add(slack)}
	switch here, _, err := m.instant(c); {
	case err != nil: // the zone skips that hour, or has it twice
		t.from, t.to = t.first, t.last
	case dateOnly:
		t.from, t.to = m.Day(here)
		t.at = t.from
	default:
		t.at, t.from, t.to = here, here, here
	}
	return t, nil
}

func (s schedule) beginsAfter(t time.Time) bool {
	return len(s) > 0 && !slices.ContainsFunc(s, func(i interval) bool { return !i.start.first.After(t) })
}

func (s schedule) endsBefore(t time.Time) bool {
	return len(s) > 0 && !slices.ContainsFunc(s, func(i interval) bool { return !i.end.given() || !i.end.last.Before(t) })
}

func (s schedule) termAt(now time.Time, verified bool) Term {
	t, endless := Term{Unsure: len(s) > 0, Outside: verified}, false
	for _, i := range s {
		if i.start.given() || i.end.given() {
			t.Period += fmt.Sprintln(i.start.at.Unix(), i.end.at.Unix())
		}
		if t.Running = t.Running || i.muddled || i.end.to.After(now); i.end.to.After(t.Ended) {
			t.Ended = i.end.to
		}
		if !i.start.at.After(now) && i.start.at.After(t.Began) {
			t.Began = i.start.at
		}
		if !i.start.first.After(now) && i.start.last.After(t.BegunBy) {
			t.BegunBy = i.start.last
		}
		if i.start.to.After(now) {
			t.Outside = true
		} else if !i.muddled && (!i.end.given() || i.end.from.After(now)) {
			if t.Unsure, endless = false, endless || !i.end.given(); i.end.from.After(t.Ends) {
				t.Ends = i.end.from
			}
		}
	}
	if t.Outside = t.Outside && t.Unsure; endless {
		t.Ends = time.Time{}
	}
	if t.Running || slices.ContainsFunc(s, func(i interval) bool { return !i.end.given() }) {
		t.Ended = time.Time{}
	}
	return t
}
