package table

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// headRows is how far down a header is looked for, below titles and notes.
const headRows = 5000

// A header says where a grid holds a shape's columns.
type header struct {
	shape   int
	columns Shape
	names   []string // as the file has them
	width   int      // of names
	places  []int    // for each column of the shape; -1 if absent
}

// A search looks for the header among a grid's first rows, and remembers the
// nearest miss, so that it can say what is wrong.
type search struct {
	shapes  []Shape
	nearest []string
	missing []string
}

// try returns the header that a row is, or nil if it is none.
func (s *search) try(row []string) (*header, error) {
	folded := make([]string, len(row))
	for i := range row {
		folded[i] = record.Fold(row[i])
	}
	var missing []string
	for n, shape := range s.shapes {
		h := &header{shape: n, columns: shape, names: slices.Clone(row), width: width(row)}
		var twice error
		missing = nil
		for _, column := range shape {
			if column.Place > 0 {
				place := column.Place - 1 + max(slices.IndexFunc(folded, func(name string) bool { return name != "" }), 0)
				if h.places = append(h.places, place); place >= len(row) || folded[place] == "" {
					missing = append(missing, column.Name)
				}
				continue
			}
			prefix, open := strings.CutSuffix(record.Fold(column.Name), "*")
			fits := func(name string) bool { return name == prefix || open && strings.HasPrefix(name, prefix) }
			place := slices.IndexFunc(folded, fits)
			if place < 0 && (!column.Optional || column.Paired && h.places[len(h.places)-1] >= 0) {
				missing = append(missing, column.Name)
			} else if slices.ContainsFunc(folded[place+1:], fits) {
				twice = fmt.Errorf("the header has more than one column %q: rename the others", column.Name)
			}
			h.places = append(h.places, place)
		}
		if len(missing) == 0 {
			return h, twice
		}
	}
	if s.missing == nil || len(missing) < len(s.missing) || len(missing) == len(s.missing) && len(row) > len(s.nearest) {
		s.nearest, s.missing = slices.Clone(row), missing
	}
	return nil, nil
}

func (s *search) failure() error {
	names := strings.Join(s.nearest, ", ")
	switch {
	case strings.TrimSpace(names) == "":
		return errors.New("the file has no header and no rows")
	case garbled(names) || strings.Contains(names, "\x00"):
		return fmt.Errorf("the header has bytes that are not text: %s", encodingAdvice)
	}
	return fmt.Errorf("%w: no header in the first %d rows has %q; the nearest has %.300q", ErrColumns, headRows, s.missing, names)
}

// skips reports whether a row is empty, or is the header again, as where two
// files were joined.
func (h *header) skips(row []string) bool {
	n := width(row)
	if n != h.width {
		return n == 0
	}
	return slices.EqualFunc(row[:n], h.names[:n], func(a, b string) bool {
		return strings.EqualFold(strings.Trim(a, edges), strings.Trim(b, edges))
	})
}

// checkOrder fails on a row that is the header of a second file, whose columns are elsewhere. No row below it can be read.
func (h *header) checkOrder(number int, row []string) error {
	i := slices.IndexFunc(h.columns, func(c Column) bool { return !c.Optional })
	if i < 0 || !slices.ContainsFunc(row, func(cell string) bool {
		return strings.EqualFold(strings.Trim(cell, edges), strings.Trim(h.names[h.places[i]], edges))
	}) {
		return nil
	}
	if other, _ := (&search{shapes: []Shape{h.columns}}).try(row); other == nil || slices.Equal(other.places, h.places) {
		return nil
	}
	return fmt.Errorf("row %d is a second header, with the columns in another order: give the rows below it the order of the first", number)
}

const edges = " \t\ufeff"

var errAboveHeader = errors.New("it reads as a row of data, but is above the header: move the header to the top, or remove this row")

// fill sets cells to a row's text in each column.
func (h *header) fill(cells []Cell, row []string) []Cell {
	for i, place := range h.places {
		if cells[i] = (Cell{}); place >= 0 && place < len(row) {
			cells[i].Text = h.columns[i].text(row[place])
		}
	}
	return cells
}

// isData reports whether cells read as a row of data, and not as a title or a label and its value:
// two or more are filled, and some fits its column, or none could be told not to.
func (h *header) isData(cells []Cell) bool {
	filled, fit, unfit := h.weigh(cells)
	return filled >= 2 && (fit || !unfit)
}

// weigh counts the cells that are filled, and reports whether some fits its column, and whether some does not.
func (h *header) weigh(cells []Cell) (filled int, fit, unfit bool) {
	for i, c := range cells {
		if c.Text == "" || strings.HasSuffix(c.Text, ":") && h.places[i] == 0 {
			continue
		}
		if filled++; h.columns[i].Fits != nil {
			fits := h.columns[i].Fits(c)
			fit, unfit = fit || fits, unfit || !fits
		}
	}
	return filled, fit, unfit
}

// showsAShift reports whether the last attribute's column takes only some values, so that
// a cell which is split before it would make the row a wrong one.
func (h *header) showsAShift() bool {
	last, typed := -1, false
	for i, column := range h.columns {
		if column.Visible && h.places[i] > last {
			last, typed = h.places[i], column.Fits != nil
		}
	}
	return typed
}

// readsAsData is isData for a row's text.
func (h *header) readsAsData(row []string) bool {
	return h.isData(h.fill(make([]Cell, len(h.places)), row))
}

var hashtag = regexp.MustCompile(`^#[a-zA-Z]\w*(\s*\+\w+)*$`)

// isHashtags reports whether a row tags its columns in the Humanitarian Exchange Language.
func isHashtags(row []string) bool {
	tags := 0
	for _, cell := range row {
		if cell = Clean(cell); strings.HasPrefix(cell, "#") && hashtag.MatchString(cell) && cell != "#NV" { // German for #N/A
			tags++
		} else if cell != "" {
			return false
		}
	}
	return tags >= 2
}

// cleaned returns the names as cells of a row would be read.
func (h *header) cleaned() []string {
	names := make([]string, h.width)
	for i := range names {
		names[i] = Clean(h.names[i])
	}
	return names
}

// absent returns the columns of the shape that the grid lacks.
func (h *header) absent() (columns []int) {
	for i, place := range h.places {
		if place < 0 {
			columns = append(columns, i)
		}
	}
	return columns
}

// width is the length of a row without the blank cells at its end.
func width(row []string) int {
	n := len(row)
	for n > 0 && Clean(row[n-1]) == "" {
		n--
	}
	return n
}
