package mapping

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/tomlfile"
	"example.org/entente/internal/tool/fileimport/table"
)

// A period says when some of a row's attributes hold, as a closure does between its dates.
type period struct {
	start, end, intervals, exceptions, verified, status int // columns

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
	column := func(key string) int { return m.sparseColumn(s.Get(key)) }
	m.period = &period{start: column("start"), end: column("end"), intervals: column("intervals"), exceptions: column("exceptions"), verified: column("end_verified"), status: column("status")}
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

// A Term is what a row's period says beyond whether the row may be in force. The zero Term is that of a row with no period.
type Term struct {
	Over bool // it is past an end that nobody has verified, so its cells have been made blank
	// Period is equal for rows that have the same starts and ends.
	Period string
	// These go by the mapping's zone.
	Unsure  bool      // it may be outside its period
	Outside bool      // and would then have gone, and not be blank
	Began   time.Time // the last of its starts that has passed
	Ends    time.Time // when it may stop being in force, if it surely is now
	Running bool      // its status says that it is in force, or it has an end that may be to come
	Ended   time.Time // its last end, if all have passed
	// BegunBy is the latest that it can have begun, in any zone, if it has.
	BegunBy time.Time
}

// A Plan says that a list gives a fact a value from some time on.
type Plan struct {
	Thing, Attribute string
	Value            record.Value // zero if it cannot be read
	Blank            bool         // its cell is, so it plans nothing and calls nothing off
	Begins           time.Time    // at the earliest
	By               time.Time    // a list that is any later shows that it did not begin, or is over
}

// plansOf returns the starts of a row that are to come. One that may have passed in another zone goes by the mapping's, if the row is not in force.
func (m *Mapping) plansOf(cells []table.Cell, now time.Time) (plans []Plan) {
	s, err := m.scheduleOf(cells)
	for _, i := range s {
		if err == nil && i.start.first.After(now) {
			plans = append(plans, Plan{Begins: i.start.first, By: i.start.last})
		} else if i.start.given() && m.period.inForce[record.Fold(at(cells, m.period.status).Text)] == record.BoolValue(false) {
			plans = append(plans, Plan{Begins: i.start.from.Add(-m.Accuracy), By: i.start.to.Add(m.Accuracy)})
		}
	}
	return plans
}

// HasPeriod reports whether rows can be yet to begin, or over.
func (m *Mapping) HasPeriod() bool { return m.period != nil }

// Periodic reports whether an attribute holds only within its row's period.
func (m *Mapping) Periodic(name string) bool {
	return m.period != nil && slices.ContainsFunc(m.attributes, func(a attribute) bool { return a.name == name && a.periodic })
}

// phaseOf takes a row to be current if it may be so at any moment from its list's time until now.
// One that has several intervals is current between them too. That is cautious only for a warning, so the Term says what is sure.
func (m *Mapping) phaseOf(cells []table.Cell, now time.Time) (phase, Term, error) {
	p := m.period
	if p == nil {
		return current, Term{}, nil
	}
	s, err := m.scheduleOf(cells)
	verified := booleans[record.Fold(at(cells, p.verified).Text)] == record.BoolValue(true)
	term := s.termAt(now, verified)
	switch status := p.inForce[record.Fold(at(cells, p.status).Text)]; {
	case status == record.BoolValue(true):
		return current, Term{Period: term.Period, Running: true, Began: term.Began, BegunBy: term.BegunBy}, nil
	case err == nil && s.beginsAfter(now), status == record.BoolValue(false):
		return outside, Term{}, nil
	case err != nil:
		return current, Term{}, fmt.Errorf("its period: %w", err)
	case !s.endsBefore(now):
		return current, term, nil
	case p.asOf.IsZero():
		return current, term, ErrPastItsEnd
	case !s.endsBefore(p.asOf):
		return current, term, nil
	case verified:
		return outside, Term{}, nil
	}
	term.Over = true
	return overdue, term, nil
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
