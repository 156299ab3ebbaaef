package formula

import (
	"regexp"
	"strconv"
	"strings"
)

var (
	onSheet = regexp.MustCompile(`^` + sheetPattern)
	corner  = regexp.MustCompile(`^(?:(\$?)([A-Z]{1,3}))?(?:(\$?)([1-9]\d{0,6}))?$`)
	// thisRow matches a table's column in the formula's own row, which a spreadsheet shows as [@Beds].
	thisRow = regexp.MustCompile(`^(.+)\[\[#This Row\], ?\[(.+)\]\]$`)
)

// A coordinate is a row or a column of a reference.
type coordinate struct {
	n     int
	fixed bool
}

// cornerOf reads a cell such as $B2, or a whole row or column, of which it gives a default for the rest.
func cornerOf(text string, whole Address) (row, column coordinate, parts int) {
	row, column = coordinate{whole.Row, true}, coordinate{whole.Column, true}
	m := corner.FindStringSubmatch(text)
	if m != nil && m[2] != "" {
		column, parts = coordinate{fixed: m[1] != ""}, parts+1
		for _, letter := range m[2] {
			column.n = 26*column.n + int(letter-'A') + 1
		}
	}
	if m != nil && m[4] != "" {
		n, _ := strconv.Atoi(m[4])
		row, parts = coordinate{n, m[3] != ""}, parts+2
	}
	if row.n > sheetRows || column.n > sheetColumns {
		parts = 0
	}
	return row, column, parts
}

// reference reads one such as B2, $B$2:C9, B:C, 2:3 or 'Other sheet'!B2, a table's column, or a name.
func reference(text string) expression {
	if m := thisRow.FindStringSubmatch(text); m != nil {
		return func(s scope) any {
			column, known := s.TableColumn(s.sheet.name, m[1], m[2])
			if !known {
				panic(unsure("it reads %.80s", text))
			}
			return s.rangeOf(s.sheet, Address{s.at.Row, column}, Address{s.at.Row, column})
		}
	}
	prefix := onSheet.FindString(text)
	from, to, isRange := strings.Cut(text[len(prefix):], ":")
	if !isRange {
		to = from
	}
	const rowAndColumn = 3
	top, left, parts := cornerOf(from, Address{1, 1})
	bottom, right, others := cornerOf(to, Address{sheetRows, sheetColumns})
	if parts == 0 || parts != others || !isRange && parts != rowAndColumn {
		return name(text)
	}
	sheet := strings.ReplaceAll(strings.Trim(strings.TrimSuffix(prefix, "!"), "'"), "''", "'")
	return func(s scope) any {
		in := s.sheet
		if sheet != "" {
			in = s.sheetNamed(sheet)
		}
		return s.rangeOf(in, s.locate(top, left), s.locate(bottom, right))
	}
}

// locate moves a reference as far as the cell in hand lies from the one that has the formula's text.
func (s scope) locate(row, column coordinate) Address {
	if s.named && (!row.fixed || !column.fixed) {
		panic(unsure("it has a name whose cells move with it"))
	}
	if !row.fixed && !s.Array {
		row.n += s.at.Row - s.Origin.Row
	}
	if !column.fixed && !s.Array {
		column.n += s.at.Column - s.Origin.Column
	}
	return Address{row.n, column.n}
}

func name(text string) expression {
	var meant expression
	return func(s scope) any {
		meaning, defined := s.Name(s.sheet.name, text)
		if !defined || s.named {
			panic(unsure("it reads %.80q", text))
		} else if meant == nil {
			s.read(len(meaning))
			meant = parse(meaning)
		}
		s.named = true
		return s.eval(meant)
	}
}
