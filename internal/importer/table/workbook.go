package table

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"

	"entente/internal/record"
)

// maxUnzipped bounds a workbook, which the library holds in some 25 times as much memory.
const maxUnzipped = 64 << 20

// A sheet is the part of a workbook that has the wanted columns.
type sheet struct {
	book      *excelize.File
	name      string
	header    *header
	headerRow int
	from1904  bool
	// uncalculated means that its writer left formulas to the next spreadsheet that opens it.
	uncalculated bool
}

func readWorkbook(r io.Reader, o Options, shapes []Shape, yield func(*Row) error) (About, error) {
	book, err := excelize.OpenReader(io.LimitReader(r, maxUnzipped), excelize.Options{UnzipSizeLimit: maxUnzipped})
	if err != nil {
		return About{}, fmt.Errorf("open as an .xlsx workbook of up to %d MiB unzipped (save a larger one as CSV): %w", maxUnzipped>>20, err)
	}
	defer func() { _ = book.Close() }() // it was only read
	s, err := findSheet(book, o.Sheet, shapes)
	if err != nil {
		return About{}, err
	}
	properties, err := book.GetWorkbookProps()
	if err != nil {
		return About{}, err
	}
	s.from1904 = properties.Date1904 != nil && *properties.Date1904
	calculation, err := book.GetCalcProps()
	if err != nil {
		return About{}, err
	}
	s.uncalculated = calculation.FullCalcOnLoad != nil && *calculation.FullCalcOnLoad
	shape := shapes[s.header.shape]
	row := Row{Shape: s.header.shape, Cells: make([]Cell, len(shape))}
	return About{Ends: true, Absent: s.header.absent()}, eachRow(book, s.name, func(number int, shown []string) (bool, error) {
		if number <= s.headerRow || s.header.skips(shown) {
			return true, nil
		}
		row.Number, row.Err = number, nil
		for i, place := range s.header.places {
			if row.Cells[i], err = s.cell(shape[i], number, place, shown); err != nil {
				row.Err = fmt.Errorf("%s: %w", shape[i].Name, err)
			}
		}
		return true, yield(&row)
	})
}

func findSheet(book *excelize.File, want string, shapes []Shape) (*sheet, error) {
	names := book.GetSheetList()
	if want != "" {
		i := slices.IndexFunc(names, func(name string) bool { return record.Fold(name) == record.Fold(want) })
		if i < 0 {
			return nil, fmt.Errorf("the workbook has no sheet %q, only %q", want, names)
		}
		names = names[i : i+1]
	}
	var found *sheet
	s := search{shapes: shapes}
	for _, name := range names {
		if err := eachRow(book, name, func(number int, shown []string) (bool, error) {
			h, err := s.try(shown)
			if h == nil {
				return number < headRows, nil
			}
			if found != nil {
				return false, fmt.Errorf("sheets %q and %q both have the columns: name one as sheet under [file]", found.name, name)
			}
			found = &sheet{book: book, name: name, header: h, headerRow: number}
			return false, err
		}); err != nil {
			return nil, err
		}
	}
	if found == nil {
		return nil, s.failure()
	}
	return found, nil
}

// eachRow visits a sheet's rows, as they are shown, while visit wants more.
func eachRow(book *excelize.File, name string, visit func(number int, shown []string) (more bool, err error)) error {
	rows, err := book.Rows(name)
	if err != nil {
		return err
	}
	defer func() { _ = rows.Close() }() // it was only read
	for number := 1; rows.Next(); number++ {
		shown, err := rows.Columns()
		if err != nil {
			return fmt.Errorf("sheet %q, row %d: %w", name, number, err)
		}
		if more, err := visit(number, shown); !more || err != nil {
			return err
		}
	}
	return rows.Error()
}

// cell keeps both what a cell shows, which has an id's leading zeros, and what it
// holds, which has the digits that its format rounds away.
func (s *sheet) cell(column Column, row, place int, shown []string) (c Cell, err error) {
	if place < 0 {
		return c, nil
	}
	if place < len(shown) {
		c.Text = column.text(shown[place])
	}
	at, err := excelize.CoordinatesToCellName(place+1, row)
	if err != nil {
		return c, err
	}
	if c.Text == "" { // it may be in a merged range, whose value only its first cell shows
		if c.Text, err = s.book.GetCellValue(s.name, at); err != nil {
			return c, err
		}
		c.Text = column.text(c.Text)
	}
	raw, err := s.book.GetCellValue(s.name, at, excelize.Options{RawCellValue: true})
	if err != nil {
		return c, err
	}
	if raw == "" || raw == "0" && s.uncalculated {
		if err := s.checkFormula(at, raw); err != nil || raw == "" {
			return c, err
		}
	}
	kind, err := s.book.GetCellType(s.name, at)
	if err != nil || kind != excelize.CellTypeUnset && kind != excelize.CellTypeNumber && kind != excelize.CellTypeDate {
		return c, err
	}
	held, err := strconv.ParseFloat(raw, 64)
	if err != nil || kind == excelize.CellTypeDate {
		return Cell{Text: Clean(raw)}, nil //nolint:nilerr // it is text, or a date spelt as text
	}
	const spreadsheetDigits = 15
	if s.showsDate(at) {
		date, err := excelize.ExcelDateToTime(held, s.from1904)
		c.Date = date.Round(time.Second)
		return c, err
	}
	c.Number = strconv.FormatFloat(held, 'g', spreadsheetDigits, 64)
	return c, nil
}

// checkFormula fails if a cell that holds nothing, or 0, has a formula that was never
// worked out. Programs that write workbooks leave one of those in place of a result.
// The library's own result is trusted only to confirm it: it lacks functions, and NOW would be wrong.
func (s *sheet) checkFormula(at, held string) error {
	formula, err := s.book.GetCellFormula(s.name, at)
	if formula == "" {
		return err
	}
	result, err := s.book.CalcCellValue(s.name, at, excelize.Options{RawCellValue: true})
	if kind, _ := s.book.GetCellType(s.name, at); err != nil && !s.uncalculated && kind == excelize.CellTypeFormula {
		return nil // a spreadsheet found it to be empty text
	}
	if err != nil || result != held {
		return errors.New("its formula has never been worked out: open the workbook in a spreadsheet, and save it")
	}
	return nil
}

// showsDate reports whether a cell's number format has a date in it. The built-in
// formats are known by the numbers that excelize.NewStyle lists.
func (s *sheet) showsDate(at string) bool {
	id, _ := s.book.GetCellStyle(s.name, at) // a failure gives the plain style
	style, err := s.book.GetStyle(id)
	if err != nil {
		return false
	}
	if style.CustomNumFmt != nil {
		return strings.Contains(strings.ToLower(*style.CustomNumFmt), "yy")
	}
	n := style.NumFmt
	return 14 <= n && n <= 17 || n == 22 || 27 <= n && n <= 31 || n == 36 || 50 <= n && n <= 58
}
