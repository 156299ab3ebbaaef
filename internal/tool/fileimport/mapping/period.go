package mapping

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/tomlfile"
	"example.org/entente/internal/tool/fileimport/table"
)

// A period says when some of a row's attributes hold, as a closure does between its dates.
type period struct {
	start, end, intervals, verified, status int // columns

	inForce map[string]record.Value // by folded status; the dates decide for any other
	asOf    time.Time               // the list's time, once that is known
}

// A phase is where a row is in its period.
type phase int

const (
	current phase = iota
	overdue       // its end has passed, and nobody has said that it did end: it gives no reading
	outside       // it is as if the list lacked the row
)

// ErrPastItsEnd means that a row is to be read again under AsOf, since its period may have ended before its list was made.
var ErrPastItsEnd = errors.New("its period is over")

func (m *Mapping) readPeriod(s tomlfile.Setting) {
	if !m.Snapshot {
		s.Fail(`needs missing = "gone"`)
	}
	for _, name := range s.Get("attributes").List(1, tomlfile.Unlimited) {
		if i := slices.IndexFunc(m.attributes, func(a attribute) bool { return a.name == name.Text() }); i >= 0 {
			m.attributes[i].periodic = true
		} else {
			name.Fail("has %.40q, which is no [[attribute]]", name.Text())
		}
	}
	column := func(key string) int { return m.column(s.Get(key), true) }
	m.period = &period{start: column("start"), end: column("end"), intervals: column("intervals"), verified: column("end_verified"), status: column("status")}
	if m.period.status != none || s.Get("in_force").Present() {
		m.period.inForce, _ = readWords(s.Get("in_force"))
	}
	for word, v := range m.period.inForce {
		if v.Kind != record.Bool || m.period.status == none {
			s.Get("in_force").Fail("needs a status column, and true or false for %.40q", word)
		}
	}
}

// AsOf returns the mapping of a list that was true at a time.
func (m *Mapping) AsOf(t time.Time) *Mapping {
	dated := *m
	dated.period = new(*m.period)
	dated.period.asOf = t
	return &dated
}

// phaseOf takes a row to be current if it may be so at any moment from its list's time until now.
// One that has several intervals is current between them too.
func (m *Mapping) phaseOf(cells []table.Cell, now time.Time) (phase, error) {
	p := m.period
	if p == nil {
		return current, nil
	}
	switch p.inForce[record.Fold(at(cells, p.status).Text)] {
	case record.BoolValue(true):
		return current, nil
	case record.BoolValue(false):
		return outside, nil
	}
	starts, ends := at(cells, p.start).Items(), at(cells, p.end).Items()
	for _, interval := range at(cells, p.intervals).Items() {
		start, end, _ := strings.Cut(interval.Text, "/")
		if starts = append(starts, table.Cell{Text: start}); end != "" {
			ends = append(ends, table.Cell{Text: end})
		}
	}
	first, _, badStart := m.span(starts)
	_, last, badEnd := m.span(ends)
	switch err := errors.Join(badStart, badEnd); {
	case err != nil:
		return current, fmt.Errorf("its period: %w", err)
	case len(starts) >= max(1, len(ends)) && first.After(now):
		return outside, nil
	case len(ends) < max(1, len(starts)) || !last.Before(now):
		return current, nil
	case p.asOf.IsZero():
		return current, ErrPastItsEnd
	case !last.Before(p.asOf):
		return current, nil
	case booleans[record.Fold(at(cells, p.verified).Text)] == record.BoolValue(true):
		return outside, nil
	}
	return overdue, nil
}

// span returns the earliest and the latest that some times can mean. One with no offset may be in any zone,
// since a schedule may be in its event's own, and a date alone is all of its day.
func (m *Mapping) span(times []table.Cell) (first, last time.Time, _ error) {
	anywhere := *m
	for _, hours := range []int{14, -12} {
		anywhere.Calendar.Zone = time.FixedZone("", hours*60*60)
		for _, c := range times {
			t, dateOnly, err := anywhere.instant(c)
			if err != nil {
				return first, last, err
			}
			slack := m.Accuracy
			if dateOnly {
				slack += halfADay
			}
			if first.IsZero() || t.Add(-slack).Before(first) {
				first = t.Add(-slack)
			}
			if t.Add(slack).After(last) {
				last = t.Add(slack)
			}
		}
	}
	return first, last, nil
}

// until reads the end that a row states for a value. A date alone means the start of that day, and one like 9999-12-31 means no end.
func (m *Mapping) until(c table.Cell) (time.Time, error) {
	if c.Text == "" {
		return time.Time{}, nil
	}
	t, dateOnly, err := m.instant(c)
	if dateOnly {
		t, _ = m.Day(t)
	}
	if _, fits := record.UntilOf(t); !fits {
		t = time.Time{}
	}
	return t, err
}
