package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/paulmach/orb"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport/table"
)

// A Reading is what one row says.
type Reading struct {
	// Observations have no seq or lineage yet. In a snapshot a blank cell is a
	// withdrawal; elsewhere it is left out.
	Observations []intake.Observation
	ID           string // as the file has it
	Original     string // the row's own id, if a crosswalk gave the thing another name
	Unlisted     bool   // there is a crosswalk, and the id is not in it
	Lapsed       bool   // it is outside its period, so some of its values are left out
	Term         Term
	Planned      []Plan // the starts of its period that are to come
	Skips        Skips  // what a message's row had that is left out
	Unplaced     error  // why its location was left out
	Point        orb.Point
	Pointed      bool              // its location is that one point
	MaybeTotal   bool              // it has no place or state, and is named as a row of totals might be
	MaybeThing   bool              // but so might a thing be, and sums do not settle it
	Edited       bool              // it is a row of an export that somebody has changed
	Unproven     bool              // it is a row of an export that has no checksum
	Unnamed      bool              // it is a row of an export that rests on a summary, and so names no observation
	Unordered    bool              // it is an export's echo or backdated report, which may be older than its witness's other rows
	Added        bool              // it is a row that somebody has added to an export
	Token        string            // the time token of an export's row
	Showed       *intake.Reference // the report that an edited row showed, if the row says
}

// ErrTotal means that a row is one of totals, and is to be passed over.
var ErrTotal = errors.New("it is a row of totals")

// Read fills in what a row of the mapping's shape says, reusing r's memory.
func (m *Mapping) Read(r *Reading, cells []table.Cell, now time.Time) (err error) {
	*r = Reading{Observations: r.Observations[:0]}
	for i := range cells {
		if cells[i], err = m.tidy(cells[i]); err != nil {
			return m.inColumn(i, err)
		}
	}
	id, err := m.readID(cells)
	namedSum := err == nil && m.idPattern == nil && slices.ContainsFunc(m.id, func(column int) bool { return isSum(cells[column].Text) })
	if (errors.Is(err, ErrTotal) || namedSum) && (at(cells, m.place.geometry).Text+at(cells, m.place.latitude).Text != "" || m.hasState(cells)) {
		return errors.New("it is named like a row of totals, but has a place or a state: remove it, or if it is a thing, let pattern under [thing] fit its id")
	} else if err != nil {
		return err
	}
	o := intake.Observation{Thing: m.prefix + id, HomeOnly: m.HomeOnly}
	r.ID = id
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
	phase, term, err := m.phaseOf(cells, now)
	if err != nil {
		return err
	}
	var plans []Plan
	if r.Term = term; m.period != nil && phase != overdue {
		plans = m.plansOf(cells, now)
	}
	for i := range m.attributes {
		a := &m.attributes[i]
		if !a.periodic {
			continue
		}
		for _, p := range plans {
			if v, err := m.value(a, cells[a.column]); err == nil && cells[a.column].Text != "" {
				p.Value = v
			}
			p.Thing, p.Attribute, p.Blank = o.Thing, a.name, cells[a.column].Text == ""
			r.Planned = append(r.Planned, p)
		}
		if phase != current && cells[a.column].Text != "" {
			cells[a.column], r.Lapsed = table.Cell{}, true
		}
	}
	location, err := m.locate(r, cells)
	if r.Unplaced = err; err != nil && !m.place.lenient {
		return err
	}
	// One report is enough to place a thing, and a road's line can be long. A withdrawal takes its
	// place away, so it goes with a value that the thing's going replaces, if there is one.
	placed := slices.IndexFunc(m.attributes, func(a attribute) bool { return a.gone != withdrawn && cells[a.column].Text != "" })
	note := at(cells, m.note).Text
	for i := range m.attributes {
		a, o := &m.attributes[i], o
		if o.Attribute, o.Withdrawn = a.name, cells[a.column].Text == ""; !o.Withdrawn {
			if o.Value, err = m.value(a, cells[a.column]); err != nil {
				return m.inColumn(a.column, err)
			}
			if o.Until, err = m.until(at(cells, a.until)); err != nil {
				return m.inColumn(a.until, err)
			}
			if o.Note, note = note, ""; i >= placed {
				o.Location, location = location, nil
			}
		}
		if !o.Withdrawn || m.Snapshot && (!a.periodic || phase != outside) {
			r.Observations = append(r.Observations, o)
		}
	}
	if location == nil && r.Original == "" && m.idPattern == nil && (namedSum || strings.ContainsAny(id, "lLwW")) && !m.hasState(cells) {
		r.MaybeTotal = namedSum || totalLike.MatchString(id)
		// Zeros are the sum of any other zeros, which says nothing of a name like Total Fitness.
		if !r.MaybeTotal && totalWord.MatchString(id) && slices.ContainsFunc(r.Observations, func(o intake.Observation) bool {
			return o.Value.Kind == record.Number && o.Value.Mant != 0
		}) {
			r.MaybeTotal, r.MaybeThing = true, true
		}
	}
	return nil
}

// ThingOf returns the thing of a row that may be wrong otherwise, or "" if it names none.
func (m *Mapping) ThingOf(cells []table.Cell) string {
	cells = slices.Clone(cells)
	for _, column := range m.id {
		var err error
		if cells[column], err = m.tidy(cells[column]); err != nil {
			return ""
		}
	}
	id, err := m.readID(cells)
	if err != nil {
		return ""
	}
	return cmp.Or(m.crosswalk[id], m.prefix+id)
}

// hasState reports whether a row says what no total does, such as closed.
func (m *Mapping) hasState(cells []table.Cell) bool {
	for i := range m.attributes {
		a, c := &m.attributes[i], cells[m.attributes[i].column]
		if a.words != nil && c.Text != "" && m.fits(a, c) || a.kind == "text" && strings.ContainsFunc(c.Text, unicode.IsLetter) && !totals.MatchString(c.Text) && !totalLike.MatchString(c.Text) {
			return true
		}
	}
	return false
}

// A cellError is what is wrong with one of a row's cells.
type cellError struct {
	error
	column int
}

func (e cellError) Unwrap() error { return e.error }

func (m *Mapping) inColumn(column int, err error) error {
	return cellError{fmt.Errorf("%s: %w", m.Shape[column].Name, err), column}
}

func (m *Mapping) tidy(c table.Cell) (table.Cell, error) {
	if q := m.quote; q != "" && len(c.Text) >= 2*len(q) && strings.HasPrefix(c.Text, q) && strings.HasSuffix(c.Text, q) {
		c.Text = strings.TrimSpace(c.Text[len(q) : len(c.Text)-len(q)])
	}
	if m.isBlank(c) {
		return table.Cell{}, nil
	}
	return c, c.Fault()
}

func (m *Mapping) isBlank(c table.Cell) bool {
	return slices.ContainsFunc(m.blanks, func(blank string) bool { return strings.EqualFold(blank, c.Text) }) || m.isBlankNumber(c)
}

// isBlankNumber reports whether a cell has a number that means blank, however it is spelt: -9999.0 is -9999.
func (m *Mapping) isBlankNumber(c table.Cell) bool {
	if len(m.blankNumbers) == 0 {
		return false
	}
	n, err := m.value(&attribute{kind: "number"}, c)
	return err == nil && slices.Contains(m.blankNumbers, n)
}

var (
	totals    = regexp.MustCompile(`(?i)^((grand |sub[- ]?)?totals?|sum|summe|gesamt|totale|totaal|合計|合计|総計|小計):?$`)
	totalWord = regexp.MustCompile(`(?i)\b(sub)?totals?\b`)
	totalLike = regexp.MustCompile(`(?i)\b(sub)?totals?\b[^\pL]*(\(.*\))?$|^((state|nation|system)-?wide|overall|all( (site|shelter|centre|center|facilitie|location|` +
		`countie|citie|town|municipalitie|parishe|district|region|area|zone|state|province|utilitie|customer|outage|road|bridge|station|hospital|school)s)?)$`)
)

// isSum reports whether a part of an id is a word for a total that is also a common code, as of Summit County. Only the numbers can tell.
func isSum(part string) bool { return strings.EqualFold(part, "sum") }

func (m *Mapping) readID(cells []table.Cell) (id string, err error) {
	for i, column := range m.id {
		part := plain(cells[column])
		rewritten := table.Cell{Text: part, Date: cells[column].Date}.RewrittenID()
		switch {
		case part == "" && slices.ContainsFunc(cells, func(c table.Cell) bool { return totals.MatchString(c.Text) }):
			return "", ErrTotal
		case part == "":
			err = errors.New("it is blank, so the row names no thing")
		case cells[column].RoundedID() != nil:
			err = cells[column].RoundedID()
		case m.idPattern != nil:
		case rewritten != nil:
			err = fmt.Errorf("%w; if it is right, set pattern under [thing]", rewritten)
		case part[0] > '9' && totals.MatchString(part) && !isSum(part):
			return "", ErrTotal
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
		if totals.MatchString(id) {
			return "", ErrTotal
		}
		return "", fmt.Errorf("the id %.40q does not fit the pattern %s", id, m.idPattern)
	}
	return id, nil
}
