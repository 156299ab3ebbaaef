// Package crosswalk reads a table of pairs of ids and says them to a network, and suggests such a table.
package crosswalk

import (
	"errors"
	"fmt"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport/table"
)

// A Row is one pair, and where its file has it.
type Row struct {
	Line int
	Pair []string
	Err  error // why it is no pair
}

// Layout says where in a file the pairs are.
type Layout struct {
	table.Options
	Columns []string // two headers; by default those that Suggest writes, or else the file's only two
	Kind    string   // of the ids, if the file leaves it out
}

// The headers under which suggestions are written.
const thingColumn, otherColumn = "thing", "same_as"

// Read returns the rows of a CSV, XLSX or JSON file.
func Read(path string, l Layout) (rows []Row, _ error) {
	shapes := []table.Shape{{{Name: thingColumn}, {Name: otherColumn}}}
	if len(l.Columns) == 2 {
		shapes = []table.Shape{{{Name: l.Columns[0]}, {Name: l.Columns[1]}}}
	} else if l.Columns != nil {
		return nil, errors.New("give the headers of two columns")
	}
	take := func(r *table.Row) error {
		row := l.row(r.Number, r.Cells[0].Text, r.Cells[1].Text)
		if r.Err != nil {
			row.Err = r.Err
		}
		rows = append(rows, row)
		return nil
	}
	_, err := table.Read(path, l.Options, shapes, take)
	if !errors.Is(err, table.ErrColumns) || l.Columns != nil {
		return rows, err
	}
	rows = nil
	about, err := table.Read(path, l.Options, []table.Shape{{{Name: "first id", Place: 1}, {Name: "second id", Place: 2}}}, take)
	switch header := about.Header; {
	case err != nil:
		return nil, err
	case len(header) > 2:
		return nil, fmt.Errorf("it has the columns %.300q: say which two have the ids, with --columns", header)
	case l.isID(header[0]) && l.isID(header[1]):
		rows = append([]Row{l.row(about.HeaderRow, header[0], header[1])}, rows...)
	}
	return rows, nil
}

// isID tells the first row of a file with no header from a header.
func (l Layout) isID(cell string) bool {
	digits := len(cell) - len(strings.Map(func(r rune) rune {
		if '0' <= r && r <= '9' {
			return -1
		}
		return r
	}, cell))
	return strings.Contains(cell, "/") || digits > 1 || digits == len(cell)
}

func (l Layout) row(line int, pair ...string) Row {
	for i, id := range pair {
		if id == "" {
			return Row{Line: line, Err: errors.New("it has only one id")}
		} else if l.Kind != "" && record.KindOf(id) != l.Kind {
			pair[i] = l.Kind + "/" + id
		}
	}
	return Row{Line: line, Pair: pair}
}
