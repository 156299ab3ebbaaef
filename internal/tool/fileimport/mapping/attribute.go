package mapping

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/tomlfile"
	"example.org/entente/internal/tool/fileimport/cell"
	"example.org/entente/internal/tool/fileimport/table"
)

// An attribute is one column that becomes reports.
type attribute struct {
	name   string
	column int
	until  int // the column of its stated end
	kind   string
	words  map[string]record.Value // by folded text; when set, nothing else is allowed
	ranked []string                // the folded words, most cautious first, if the mapping orders them
	gone   record.Value

	periodic bool // it holds only within its row's period
}

func (m *Mapping) readAttribute(s tomlfile.Setting, seen map[string]bool) {
	s.Table("name", "column", "type", "values", "gone", "optional", "until")
	s.Get("name").Unique(seen)
	a := attribute{name: name(s.Get("name"), intake.MaxName), gone: withdrawn}
	if a.column = m.column(s.Get("column"), s.Get("optional").Flag()); a.column == none {
		s.Get("column").Want("the name of a column")
	}
	if a.until = m.sparseColumn(s.Get("until")); a.until != none && s.Get("optional").Flag() {
		m.Shape[a.until].Optional, m.Shape[a.until].Paired = true, true
	}
	if values := s.Get("values"); values.Present() {
		a.words, a.ranked = readWords(values)
		if s.Get("type").Present() {
			s.Get("type").Fail("cannot go with values, which give their own types")
		}
	} else {
		kinds := []string{"text", "number", "count", "boolean", "time"}
		if a.kind = kinds[s.Get("type").Choice(kinds...)]; a.kind == "boolean" {
			a.words = booleans
		}
	}
	if gone := s.Get("gone"); gone.Present() {
		if a.gone = value(gone); !m.Snapshot {
			gone.Fail(`needs missing = "gone"`)
		}
	}
	if a.column != none {
		column := &m.Shape[a.column]
		if column.Visible = true; a.kind != "text" {
			column.Fits = func(c table.Cell) bool { return m.fits(&a, c) }
		}
	}
	m.attributes = append(m.attributes, a)
}

var booleans = func() map[string]record.Value {
	yes, no := record.BoolValue(true), record.BoolValue(false)
	return map[string]record.Value{"true": yes, "yes": yes, "y": yes, "1": yes, "false": no, "no": no, "n": no, "0": no}
}()

// readWords takes a table of what words mean, or a list of words that mean themselves.
func readWords(s tomlfile.Setting) (words map[string]record.Value, ranked []string) {
	words = map[string]record.Value{}
	if _, listed := s.Value.([]any); listed {
		for _, word := range s.List(1, tomlfile.Unlimited) {
			ranked = append(ranked, record.Fold(word.Text()))
			words[record.Fold(word.Text())] = value(word)
		}
		return words, ranked
	}
	entries, _ := s.Value.(map[string]any)
	if len(entries) == 0 {
		s.Want(`a table of what the file says and what that means, such as { A = "open", K = "closed" }, or a list of words from the most cautious`)
	}
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		v := value(s.Get(key))
		if other, ok := words[record.Fold(key)]; ok && other != v {
			s.Get(key).Fail("is listed twice: letter case does not count")
		}
		words[record.Fold(key)] = v
	}
	return words, nil
}

func value(s tomlfile.Setting) record.Value {
	switch v := s.Value.(type) {
	case bool:
		return record.BoolValue(v)
	case int64, float64:
		return s.Number()
	default:
		return record.TextValue(s.Text())
	}
}

// value reads a cell that is not blank.
func (m *Mapping) value(a *attribute, c table.Cell) (record.Value, error) {
	switch {
	case a.ranked != nil:
		first := len(a.ranked) - 1
		for _, item := range c.Items() {
			i := slices.Index(a.ranked, record.Fold(plain(item)))
			if i < 0 {
				return record.Value{}, fmt.Errorf("%.40q is not one of %.200s", item.Text, fmt.Sprintf("%q", a.ranked))
			}
			first = min(first, i)
		}
		return a.words[a.ranked[first]], nil
	case a.words != nil:
		v, ok := a.words[c.Text]
		if !ok {
			v, ok = a.words[record.Fold(plain(c))]
		}
		if !ok {
			return v, fmt.Errorf("%.40q is not one of %.200s", c.Text, fmt.Sprintf("%q", slices.Sorted(maps.Keys(a.words))))
		}
		return v, nil
	case a.kind == "text":
		return record.TextValue(plain(c)), nil
	case a.kind == "time":
		t, dateOnly, err := m.instant(c)
		if dateOnly {
			return record.TextValue(t.In(m.Calendar.Zone).Format(time.DateOnly)), err
		}
		return record.TextValue(t.Format(time.RFC3339Nano)), err
	case !c.Date.IsZero():
		return record.Value{}, fmt.Errorf("%.40q is a date, not a number", c.Text)
	case c.Number != "":
		v, err := typedNumber(c.Number)
		if err == nil && a.kind == "count" {
			err = cell.CheckCount(v)
		}
		return v, err
	case a.kind == "count":
		return cell.Count(c.Text, m.decimal)
	default:
		return cell.Number(c.Text, m.decimal)
	}
}

// fits reports whether a cell has one of an attribute's values.
func (m *Mapping) fits(a *attribute, c table.Cell) bool {
	c, err := m.tidy(c)
	if err == nil && c.Text != "" {
		_, err = m.value(a, c)
	}
	return err == nil
}

// typedNumber reads a number as JSON spells it. One with more digits than a value
// holds was printed from a float64, so it is given that float's shortest spelling.
func typedNumber(s string) (record.Value, error) {
	v, err := record.ParseNumber(s)
	if f, bad := strconv.ParseFloat(s, 64); err != nil && bad == nil && strings.Contains(s, ".") {
		return record.ParseNumber(strconv.FormatFloat(f, 'g', -1, 64))
	}
	return v, err
}

// plain returns a cell's text, in which JSON's 12 and 12.0 are the same.
func plain(c table.Cell) string {
	if c.Number == c.Text {
		if v, err := record.ParseNumber(c.Number); err == nil {
			return v.String()
		}
	}
	return c.Text
}

func (m *Mapping) instant(c table.Cell) (t time.Time, dateOnly bool, err error) {
	switch {
	case !c.Date.IsZero() && c.Date.Equal(c.Date.Truncate(24*time.Hour)) && !strings.Contains(c.Text, ":"):
		return m.Calendar.Time(c.Date.Format(time.DateOnly))
	case !c.Date.IsZero():
		t, err = m.Calendar.Local(c.Date)
		return t, false, err
	case c.Number != "":
		return m.Calendar.Time(c.Number)
	default:
		return m.Calendar.Time(c.Text)
	}
}

const halfADay = 13 * time.Hour // on the day that the clocks go back

// IsDate reports whether a cell has a date with no time of day.
func (m *Mapping) IsDate(c table.Cell) bool {
	_, dateOnly, err := m.instant(c)
	return dateOnly && err == nil
}

// MayBeDate reports whether When gives a time for some date alone.
func (m *Mapping) MayBeDate(t time.Time) bool {
	return m.Accuracy >= halfADay && t.Equal(m.Noon(t))
}

// Noon returns that of a time's date in the mapping's zone.
func (m *Mapping) Noon(t time.Time) time.Time {
	year, month, day := t.In(m.Calendar.Zone).Date()
	return time.Date(year, month, day, 12, 0, 0, 0, m.Calendar.Zone)
}

// Day returns the first and last second of a time's date in the mapping's zone.
func (m *Mapping) Day(t time.Time) (first, last time.Time) {
	year, month, day := t.In(m.Calendar.Zone).Date()
	return time.Date(year, month, day, 0, 0, 0, 0, m.Calendar.Zone), time.Date(year, month, day, 23, 59, 59, 0, m.Calendar.Zone)
}

// Follows reports whether one row's time is after another's. A date alone is neither before nor after that day's hours.
func (m *Mapping) Follows(a, b time.Time) bool {
	return a.After(b) && (!m.MayBeDate(a) && !m.MayBeDate(b) || !m.SameDay(a, b))
}

// SameDay reports whether two times have one date in the mapping's zone.
func (m *Mapping) SameDay(a, b time.Time) bool { return m.Noon(a).Equal(m.Noon(b)) }

// When reads the time of a row or a file, which cannot be after now.
func (m *Mapping) When(c table.Cell, now time.Time) (time.Time, error) {
	t, dateOnly, err := m.instant(c)
	switch {
	case err != nil:
		return t, err
	case dateOnly && m.Accuracy < halfADay:
		return t, fmt.Errorf(`%.40q has no time of day, so under [time] accuracy must be "13h" or more`, c.Text)
	case t.Sub(now) > m.Accuracy:
		return t, fmt.Errorf("%.40q is %s in the future: is the zone %s, and is this machine's clock right?",
			c.Text, t.Sub(now).Round(time.Second), m.Calendar.Zone)
	case t.Year() < 1900:
		return t, fmt.Errorf("%.40q is before 1900", c.Text)
	}
	return t.Truncate(time.Microsecond), nil // all that a report keeps
}
