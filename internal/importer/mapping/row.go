package mapping

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"entente/internal/importer/table"
	"entente/internal/intake"
)

// A Reading is what one row says.
type Reading struct {
	// Observations have no seq or lineage yet. In a snapshot a blank cell is a
	// withdrawal; elsewhere it is left out.
	Observations []intake.Observation
	Original     string // the row's own id, if a crosswalk gave the thing another name
	Unlisted     bool   // there is a crosswalk, and the id is not in it
	Unplaced     error  // why its location was left out
}

// Read fills in what a row of the mapping's shape says, reusing r's memory.
func (m *Mapping) Read(r *Reading, cells []table.Cell, now time.Time) (err error) {
	*r = Reading{Observations: r.Observations[:0]}
	for i := range cells {
		if cells[i], err = m.tidy(cells[i]); err != nil {
			return m.inColumn(i, err)
		}
	}
	id, err := m.readID(cells)
	if err != nil {
		return err
	}
	o := intake.Observation{Thing: m.prefix + id, HomeOnly: m.HomeOnly}
	if shared, ok := m.crosswalk[id]; ok {
		o.Thing, r.Original = shared, id
	} else {
		r.Unlisted = m.crosswalk != nil
	}
	if c := at(cells, m.time); c.Text != "" {
		if o.ObservedAt, err = m.When(c, now); err != nil {
			return m.inColumn(m.time, err)
		}
	}
	location, err := m.locate(cells)
	if r.Unplaced = err; err != nil && !m.place.lenient {
		return err
	}
	note := at(cells, m.note).Text
	for i := range m.attributes {
		a, o := &m.attributes[i], o
		if o.Attribute, o.Withdrawn = a.name, cells[a.column].Text == ""; !o.Withdrawn {
			if o.Value, err = m.value(a, cells[a.column]); err != nil {
				return m.inColumn(a.column, err)
			}
			// One report is enough to place a thing, and a road's line can be long.
			o.Location, o.Note, location, note = location, note, nil, ""
		}
		if !o.Withdrawn || m.Snapshot {
			r.Observations = append(r.Observations, o)
		}
	}
	return nil
}

func (m *Mapping) inColumn(column int, err error) error {
	return fmt.Errorf("%s: %w", m.Shape[column].Name, err)
}

var spreadsheetErrors = []string{"#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!", "#SPILL!", "#ERROR!"}

func (m *Mapping) tidy(c table.Cell) (table.Cell, error) {
	if q := m.quote; q != "" && len(c.Text) >= 2*len(q) && strings.HasPrefix(c.Text, q) && strings.HasSuffix(c.Text, q) {
		c.Text = strings.TrimSpace(c.Text[len(q) : len(c.Text)-len(q)])
	}
	if slices.ContainsFunc(m.blanks, func(blank string) bool { return strings.EqualFold(blank, c.Text) }) {
		return table.Cell{}, nil
	}
	if slices.Contains(spreadsheetErrors, c.Text) {
		return c, fmt.Errorf("%s is a spreadsheet's error, not a value", c.Text)
	}
	return c, nil
}

var (
	// rewritten matches what spreadsheets make of an id that they take for a number.
	rewritten = regexp.MustCompile(`^(\d+\.0+|\d(\.\d+[eE]\+?|[eE]\+)\d+|[1-9]\d{0,2}(,\d{3})+)$`)
	totals    = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?|sum|summe|gesamt|totale|totaal|合計|合计|総計):?$`)
)

func (m *Mapping) readID(cells []table.Cell) (id string, err error) {
	for i, column := range m.id {
		part := plain(cells[column])
		switch {
		case part == "":
			err = errors.New("it is blank, so the row names no thing")
		case m.idPattern != nil:
		case strings.ContainsAny(part, ".,+") && rewritten.MatchString(part):
			err = fmt.Errorf("%.40q looks like an id that a spreadsheet has rewritten as a number; if it is right, set pattern under [thing]", part)
		case part[0] > '9' && totals.MatchString(part):
			err = fmt.Errorf("%q looks like a row of totals: remove it, or if it is a thing, set pattern under [thing]", part)
		}
		if err != nil {
			return "", m.inColumn(column, err)
		}
		if i > 0 {
			id += "/"
		}
		id += part
	}
	if m.idPattern != nil && !m.idPattern.MatchString(id) {
		return "", fmt.Errorf("the id %.40q does not fit the pattern %s", id, m.idPattern)
	}
	return id, nil
}
