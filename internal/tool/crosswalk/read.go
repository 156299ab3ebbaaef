// Package crosswalk reads a table of pairs of ids and says them to a network, and suggests such a table.
package crosswalk

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport/table"
)

// A Row is one pair, and where its file has it.
type Row struct {
	Line   int
	Pair   []string
	Part   bool  // the first id is a part of the second
	Header bool  // it has been taken for a header or a title, though nothing says that it is one
	Err    error // why it is no pair

	cells [2]string
}

// Layout says where in a file the pairs are.
type Layout struct {
	table.Options
	Columns   []string // two headers; by default those that Suggest writes, or else the file's only two
	AsWritten bool     // any text is an id, as it must be to undo a link of a damaged one
	Kind      string   // of the ids, if the file leaves it out
}

// The headers under which suggestions are written.
const thingColumn, otherColumn, wholeColumn = "thing", "same_as", "part_of"

// Read returns the rows of a CSV, XLSX or JSON file.
func Read(path string, l Layout) (rows []Row, _ error) {
	thing, other, whole := table.Column{Name: thingColumn}, table.Column{Name: otherColumn}, table.Column{Name: wholeColumn}
	shapes := []table.Shape{{thing, other, whole}, {thing, whole}, {thing, other}}
	if len(l.Columns) == 2 {
		if namesWholes(l.Columns[0]) {
			l.Columns = []string{l.Columns[1], l.Columns[0]}
		}
		shapes = []table.Shape{{{Name: l.Columns[0]}, {Name: l.Columns[1]}}}
	} else if l.Columns != nil {
		return nil, errors.New("give the headers of two columns")
	}
	take := func(r *table.Row) error {
		cells, last := r.Cells, len(r.Cells)-1
		part := namesWholes(shapes[r.Shape][last].Name) && cells[last].Text != ""
		row := l.row(r.Number, cells[0], cmp.Or(cells[1], cells[last]))
		if row.Part, row.Err = part, cmp.Or(r.Err, row.Err); part && last > 1 && cells[1].Text != "" {
			row.Err = fmt.Errorf("it has an id under both %s and %s", otherColumn, wholeColumn)
		}
		rows = append(rows, row)
		return nil
	}
	_, err := table.Read(path, l.Options, shapes, take)
	if !errors.Is(err, table.ErrColumns) || l.Columns != nil {
		return rows, err
	}
	rows, shapes = nil, []table.Shape{{{Name: "first id", Place: 1}, {Name: "second id", Place: 2}}}
	about, err := table.Read(path, l.Options, shapes, take)
	for len(about.Header) > 2 && about.Header[0] == "" { // the table starts further right
		about.Header = about.Header[1:]
	}
	switch header := about.Header; {
	case err != nil:
		return nil, err
	case len(header) > 2:
		return nil, fmt.Errorf("it has the columns %.300q: say which two have the ids, with --columns", header)
	}
	rows = slices.Insert(rows, 0, l.row(about.HeaderRow, table.Cell{Text: about.Header[0]}, table.Cell{Text: about.Header[1]}))
	const mostHeaders = 2 // a title, and the header below it
	for i := 0; i < min(len(rows), mostHeaders) && l.isHeader(rows[i], rows[i+1:], i == 0); i++ {
		rows[i].Header = true
	}
	markParts(rows, mostHeaders)
	return rows, nil
}

// namesWholes reports whether a header is wholeColumn in some spelling, or ends in it, as "Is part of" does.
func namesWholes(header string) bool {
	letters := strings.Map(func(r rune) rune {
		if !unicode.IsLetter(r) {
			return -1
		}
		return r
	}, record.Fold(header))
	return !strings.Contains(header, "/") && strings.HasSuffix(letters, "partof")
}

// markParts takes the rows of a file of two columns. If one of its first rows heads a column as that of the wholes, the pairs below are parts.
func markParts(rows []Row, mostHeaders int) {
	for i := range rows[:min(len(rows), mostHeaders)] {
		column := slices.IndexFunc(rows[i].cells[:], namesWholes)
		if column < 0 {
			continue
		}
		rows[i].Header = true
		for k := i + 1; k < len(rows); k++ {
			if rows[k].Part = true; column == 0 {
				slices.Reverse(rows[k].Pair)
			}
		}
		return
	}
}

var digits = regexp.MustCompile(`\d+`)

// isHeader tells a header from a pair, by whether its cells are made like those below. One that has nothing above it is taken for a header sooner.
func (l Layout) isHeader(row Row, below []Row, first bool) bool {
	idLike, wordy := true, true
	for i, cell := range row.cells {
		shape := digits.ReplaceAllString(cell, "0")
		if digits.MatchString(cell) && slices.ContainsFunc(below, func(r Row) bool { return digits.ReplaceAllString(r.cells[i], "0") == shape }) {
			return false
		}
		kind, _, hasKind := strings.Cut(cell, "/")
		hasKind = hasKind && (len(below) == 0 || kind == l.Kind || strings.Contains(below[len(below)-1].cells[i], "/"))
		numbered := !strings.Contains(cell, " ") && (shape == "0" || len(cell)-len(digits.ReplaceAllString(cell, "")) > min(1, len(below)))
		idLike = idLike && (hasKind || numbered)
		wordy = wordy && !hasKind && !digits.MatchString(cell) && len(below) > 0 && digits.MatchString(below[0].cells[i])
	}
	return first && !idLike || wordy
}

func (l Layout) row(line int, cells ...table.Cell) Row {
	row := Row{Line: line}
	for i, c := range cells {
		id := c.Text
		switch named, damage := c.Name(); {
		case id == "":
			row.Err = errors.New("it has only one id")
		case tabular.Guarded(id):
			id = tabular.Unguard(id)
		case l.AsWritten:
		case damage != nil:
			row.Err = damage
		case !named:
			row.Err = fmt.Errorf("%.40q says that there is no id; if it is one, link it with entente same add", id)
		}
		if l.Kind != "" && record.KindOf(id) != l.Kind {
			id = l.Kind + "/" + id
		}
		row.cells[i], row.Pair = c.Text, append(row.Pair, id)
	}
	return row
}

// Written returns the row's cells as its file has them.
func (r Row) Written() []string { return r.cells[:] }
