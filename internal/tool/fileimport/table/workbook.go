package table

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/xuri/excelize/v2"

	"example.org/entente/internal/model/record"
)

// maxUnzipped bounds a workbook, which is held in memory.
const maxUnzipped = 64 << 20

// A sheet is the part of a workbook that has the wanted columns.
type sheet struct {
	book      *excelize.File
	name      string
	header    *header
	headerRow int
	from1904  bool
	zone      *time.Location

	*worksheet
	faults    map[address]error // of formulas' results
	empty     map[address]bool  // the formula gives a blank cell, which spreadsheets store as 0
	formats   map[int]format    // by style
	formatter formatter
}

func openWorkbook(r io.Reader) (*excelize.File, error) {
	zipped, err := io.ReadAll(io.LimitReader(r, maxUnzipped))
	if err != nil {
		return nil, err
	}
	book, err := excelize.OpenReader(bytes.NewReader(zipped), excelize.Options{UnzipSizeLimit: maxUnzipped, UnzipXMLSizeLimit: maxUnzipped})
	if err != nil {
		return nil, fmt.Errorf("open as an .xlsx workbook of up to %d MiB unzipped (save a larger one as CSV): %w", maxUnzipped>>20, err)
	}
	if err := checkParts(zipped); err != nil { // only now that their size is known to be bounded
		return nil, errors.Join(fmt.Errorf("the workbook is damaged (get another copy): %w", err), book.Close())
	}
	return book, nil
}

// checkParts compares each part with its length and checksum. The library takes whatever it could unzip.
func checkParts(zipped []byte) error {
	parts, err := zip.NewReader(bytes.NewReader(zipped), int64(len(zipped)))
	if err != nil {
		return err
	}
	for _, part := range parts.File {
		content, err := part.Open()
		if err == nil {
			_, err = io.Copy(io.Discard, io.LimitReader(content, maxUnzipped+1))
			err = errors.Join(err, content.Close())
		}
		if err != nil {
			return fmt.Errorf("its part %q: %w", part.Name, err)
		}
	}
	return nil
}

func readWorkbook(r io.Reader, o Options, shapes []Shape, yield func(*Row) error) (About, error) {
	book, err := openWorkbook(r)
	if err != nil {
		return About{}, err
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
	s.from1904, s.zone = is(properties.Date1904, true), o.Zone
	for _, listed := range book.WorkBook.Sheets.Sheet {
		if listed.Name == s.name {
			s.worksheet, err = readWorksheet(book, listed.ID, func(column int) bool { return slices.Contains(s.header.places, column) }, false)
		}
	}
	if err != nil {
		return About{}, fmt.Errorf("sheet %q cannot be read (open the workbook in a spreadsheet, and save it): %w", s.name, err)
	}
	s.rules = slices.DeleteFunc(s.rules, func(r rule) bool { return !s.rewords(r.style) })
	if c := book.WorkBook.CalcPr; c != nil {
		s.stale = s.stale || is(c.FullCalcOnLoad, true) || is(c.ForceFullCalc, true) || is(c.CalcCompleted, false) || c.CalcMode == "manual"
	}
	for i, column := range s.header.columns {
		if column.Visible && s.hides(s.header.places[i]) {
			return About{}, fmt.Errorf("the column %q is hidden, so it may be out of date: show it, or remove it", column.Name)
		}
	}
	s.faults = s.checkResults()
	return s.readRows(yield)
}

func is(flag *bool, want bool) bool { return flag != nil && *flag == want }

// A cover is a merged range, which shows its first cell in each of the others, whatever they hold.
type cover struct {
	span
	shown []string // the text of its first row
}

func (s *sheet) readRows(yield func(*Row) error) (About, error) {
	h := s.header
	about, covers := About{Ends: true, Absent: h.absent(), Header: h.cleaned(), HeaderRow: s.headerRow}, make([]cover, len(h.columns))
	row, formulas := Row{Shape: h.shape, Cells: make([]Cell, len(h.columns))}, map[int]bool{}
	for at := range s.cells {
		if s.checkFormula(at) != nil {
			formulas[at.row] = true
		}
	}
	err := eachRow(s.book, s.name, func(number int, shown []string) (bool, error) {
		row.Number, row.Err = number, nil
		for i, place := range h.places {
			for _, merged := range s.merged[number] {
				if merged.first.column <= place && place <= merged.last.column {
					covers[i] = cover{merged, shown}
				}
			}
			at, text := address{number, place}, shown
			if s.headerRow < number && number <= covers[i].last.row {
				at, text = covers[i].first, covers[i].shown
			}
			var err error
			if row.Cells[i], err = s.cell(h.columns[i], at, text); err != nil {
				row.Err = fmt.Errorf("%s: %w", h.columns[i].Name, err)
			}
		}
		switch {
		case number < s.headerRow && h.isData(row.Cells):
			row.Err = errAboveHeader
		case number <= s.headerRow || h.skips(shown) && !formulas[number]:
			return true, nil
		case isHashtags(shown):
			about.Remarks++
			return true, nil
		}
		if err := h.checkOrder(number, shown); err != nil && number > s.headerRow {
			return false, err
		}
		return true, yield(&row)
	})
	return about, err
}

func findSheet(book *excelize.File, want string, shapes []Shape) (*sheet, error) {
	names := book.GetSheetList()
	if want != "" {
		i := slices.IndexFunc(names, func(name string) bool { return record.Fold(name) == record.Fold(want) })
		if i < 0 {
			return nil, fmt.Errorf("the workbook has no sheet %q, only %q", want, names)
		}
		names = names[i : i+1]
	} else { // a hidden sheet may be last week's
		names = slices.DeleteFunc(names, func(name string) bool { visible, _ := book.GetSheetVisible(name); return !visible })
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
			found = &sheet{book: book, name: name, header: h, headerRow: number, empty: map[address]bool{}, formats: map[int]format{}}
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

var errHidden = errors.New("its number format hides what it holds: give the cell the General format, or clear it")

// cell keeps both what a cell shows, which has an id's leading zeros, and what it
// holds, which has the digits that its format rounds away.
func (s *sheet) cell(column Column, at address, shown []string) (c Cell, err error) {
	if at.column < 0 {
		return c, nil
	}
	if at.column < len(shown) {
		c.Text = column.text(shown[at.column])
	}
	if err := s.checkFormula(at); err != nil {
		return c, err
	}
	h := s.cells[at]
	f := s.format(h.Style)
	if !h.isNumber() {
		if len(f) > 3 && f[3].code == "" && (h.text() != "" || h.Kind == "inlineStr") {
			return c, errHidden
		}
		return c, nil
	}
	n, err := strconv.ParseFloat(h.text(), 64)
	if err != nil || h.Kind == "d" {
		return Cell{Text: Clean(h.text())}, nil //nolint:nilerr // it is text, or a date spelt as text
	}
	if slices.ContainsFunc(s.rules, func(r rule) bool { return r.has(at) }) {
		return c, errors.New("conditional formatting may show it as something else: remove that rule's number format")
	}
	section, asLibrary, err := f.section(n)
	// The library formats no cell of the first style, and takes a built-in format that it lacks for General.
	if err == nil && (!asLibrary || section.code != "" && (h.Style == 0 || section.shows == asOther)) {
		c.Text, err = s.formatter.show(n, section.code)
		c.Text = column.text(c.Text)
	}
	switch legible := strings.ContainsFunc(c.Text, func(r rune) bool { return !unicode.IsSpace(r) && !unicode.Is(unicode.Pd, r) }); {
	case err != nil:
	case !legible && s.empty[at]:
		c = Cell{}
	case !legible && n == 0: // a zero that is shown as a dash, or not at all, is no blank
		c = Cell{Text: "0", Number: "0"}
	case !legible:
		err = errHidden
	case section.shows == asDate:
		c.Date, err = excelize.ExcelDateToTime(n, s.from1904)
		c.Date = c.Date.Round(time.Second)
	case section.shows == asNumber && strings.ContainsFunc(c.Text, unicode.IsDigit): // a 0 that shows as "no data" is no number
		const spreadsheetDigits = 15
		c.Number = strconv.FormatFloat(n, 'g', spreadsheetDigits, 64)
	}
	return c, err
}

// checkFormula fails if a cell's formula holds no result, or one that may be left from before its inputs changed.
// Programs that write workbooks leave nothing there, or the old result. A spreadsheet stores even an empty result, as text.
func (s *sheet) checkFormula(at address) error {
	if h := s.cells[at]; h.Formula != nil && h.Kind != "inlineStr" && (h.Value == nil || h.text() == "" && h.Kind != "str") {
		return errors.New("its formula has never been worked out: open the workbook in a spreadsheet, and save it")
	}
	return s.faults[at]
}

// format looks among the workbook's own formats first, since some programs give theirs the numbers of built-in ones.
func (s *sheet) format(style int) format {
	f, known := s.formats[style]
	if known {
		return f
	}
	id, styles := 0, s.book.Styles // a style that the workbook lacks is shown as General
	if styles.CellXfs != nil && 0 <= style && style < len(styles.CellXfs.Xf) && styles.CellXfs.Xf[style].NumFmtID != nil {
		id = *styles.CellXfs.Xf[style].NumFmtID
	}
	if f = builtIn(id); styles.NumFmts != nil {
		for _, own := range slices.Backward(styles.NumFmts.NumFmt) {
			if own.NumFmtID == id {
				f = formatOf(own.FormatCode)
			}
		}
	}
	s.formats[style] = f
	return f
}

// rewords reports whether a style of conditional formatting has a number format with words, sections or a percentage.
func (s *sheet) rewords(style int) bool {
	all := s.book.Styles.Dxfs
	return all != nil && 0 <= style && style < len(all.Dxfs) && all.Dxfs[style].NumFmt != nil && strings.ContainsAny(all.Dxfs[style].NumFmt.FormatCode, `"\;%`)
}
