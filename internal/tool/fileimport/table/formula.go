package table

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/efp"
	"github.com/xuri/excelize/v2"
)

// A program that changes a workbook's inputs can leave its formulas' old results in it, and no sign of that.
// So each formula that is read is worked out again. See journal/import-cells-as-seen.md.

// The library reads a range afresh for each formula. These keep its work in proportion to the workbook.
const (
	leastReads    = 10_000_000
	readsPerCell  = 50
	passedPerRead = 16        // cells that a search passes over in the time of one read
	mostPadding   = 1_000_000 // cells that it would add, to fill rows out to their last, beyond four for each that is stored
	longestChain  = 10_000    // of formulas that each need the next
)

var (
	errTooCostly = errors.New("the workbook's formulas read too many cells")
	errUnbounded = errors.New("what it reads cannot be told beforehand")
	raw          = excelize.Options{RawCellValue: true}
)

// checkResults returns what is wrong with the stored results of the wanted columns' formulas.
func (s *sheet) checkResults() map[address]error {
	cells, faults := s.formulaCells(), map[address]error{}
	if len(cells) == 0 {
		return nil
	}
	if s.stale {
		for _, at := range cells {
			faults[at] = errors.New("its formula's result may be out of date: open the workbook in a spreadsheet, and save it with automatic calculation, or as CSV")
		}
		return faults
	}
	inputs, err := newPrecedents(s.book)
	stored := make([]string, len(cells))
	for i := 0; i < len(cells) && err == nil; i++ {
		stored[i], err = s.book.GetCellValue(s.name, cells[i].String(), raw)
	}
	for i := 0; i < len(cells) && err == nil; i++ {
		if faults[cells[i]] = inputs.ofCell(s.name, cells[i], 0); inputs.reads < 0 {
			err = errTooCostly
		}
	}
	constants := map[string]string{}
	for i, at := range cells {
		if why := cmp.Or(err, faults[at]); why != nil {
			faults[at] = unchecked(at, why)
		} else {
			faults[at] = s.checkResult(at, stored[i], constants)
		}
	}
	return faults
}

func unchecked(at address, why error) error {
	return fmt.Errorf("the result of the formula in %s cannot be checked (%w): open the workbook in a spreadsheet, recalculate it, and save it as CSV", at, why)
}

// formulaCells lists the cells of the wanted columns that a formula fills, from the top.
func (s *sheet) formulaCells() (cells []address) {
	for at, h := range s.cells {
		if h.Formula != nil || h.inArray {
			cells = append(cells, at)
		}
	}
	slices.SortFunc(cells, func(a, b address) int { return cmp.Or(a.row-b.row, a.column-b.column) })
	return cells
}

func workOut(book *excelize.File, sheet string, at address) (result string, err error) {
	defer func() {
		if recover() != nil { // the library panics on some malformed formulas
			err = errors.New("it is malformed")
		}
	}()
	return book.CalcCellValue(sheet, at.String(), raw)
}

// constant matches a formula with no reference, and no function such as ROW that asks where it is.
var constant = regexp.MustCompile(`^(?:` + quoted + `|(?:IF|AND|OR|NOT)\(|[-+*/<=>&,.\d ()])+$`)

// checkResult keeps in constants the results of such formulas, which is what a count from an index often leaves.
func (s *sheet) checkResult(at address, stored string, constants map[string]string) error {
	text, err := s.book.GetCellFormula(s.name, at.String())
	if f := s.cells[at].Formula; f != nil && f.Kind != "" && text == "" { // the library would give back the stored result
		return unchecked(at, errors.New("its text is missing"))
	}
	result, known := constants[text]
	if !known {
		if result, err = workOut(s.book, s.name, at); err == nil && constant.MatchString(text) {
			constants[text] = result
		}
	}
	if s.cells[at].Kind == "b" {
		stored = strings.ToUpper(strconv.FormatBool(stored == "1"))
	}
	a, badA := strconv.ParseFloat(stored, 64)
	b, badB := strconv.ParseFloat(cmp.Or(result, "0"), 64) // a spreadsheet takes an empty cell for 0
	const rounding = 1e-12
	switch {
	case s.cells[at].Kind == "e": // refused for what it shows
		return nil
	case err != nil:
		return unchecked(at, err)
	case stored == result, badA == nil && badB == nil && math.Abs(a-b) <= rounding*max(1, math.Abs(a)):
		return nil
	}
	return fmt.Errorf("%s holds %q, which may be out of date, since its formula gives %q: open the workbook in a spreadsheet, recalculate it, and save it as CSV", at, stored, result)
}

// precedents follows formulas to the cells that they read, and counts those.
type precedents struct {
	book    *excelize.File
	sheets  map[string]*worksheet // by name in lower case
	names   map[string][]string
	tables  map[string]map[[2]string]int   // by sheet; see tableColumns
	keys    map[reference]map[string][]int // by column; see keysOf
	visited map[reference]error
	reads   int // that are still allowed
}

type reference struct {
	sheet string
	span
}

func newPrecedents(book *excelize.File) (*precedents, error) {
	p := &precedents{book, map[string]*worksheet{}, map[string][]string{}, map[string]map[[2]string]int{}, map[reference]map[string][]int{}, map[reference]error{}, leastReads}
	padding := 0
	for _, listed := range book.WorkBook.Sheets.Sheet {
		w, err := readWorksheet(book, listed.ID, func(int) bool { return false })
		if err != nil {
			return nil, fmt.Errorf("sheet %q: %w", listed.Name, err)
		}
		p.sheets[strings.ToLower(listed.Name)], p.reads, padding = w, p.reads+readsPerCell*w.stored, padding+w.gaps-4*w.stored
	}
	if padding > mostPadding {
		return nil, errors.New("the workbook has cells far to the right of its tables")
	}
	for name, w := range p.sheets { // on its first call, the library gives each cell of an array a formula, which respelling then leaves alone
		_, _ = workOut(book, name, w.plain)
	}
	for _, name := range book.GetDefinedName() {
		key := strings.ToLower(name.Name)
		p.names[key] = append(p.names[key], name.RefersTo)
	}
	return p, nil
}

// ofCell follows a cell's formula, if it has one.
func (p *precedents) ofCell(sheet string, at address, depth int) error {
	return p.once(reference{sheet, span{at, at}}, func() error {
		text, err := p.formulaAt(sheet, at)
		if text == "" {
			return err
		} else if plain := p.narrowed(sheet, comparingAsText(p.withoutTables(sheet, at.row, text))); plain != text {
			text, err = plain, p.respell(sheet, at, plain)
		}
		return cmp.Or(err, p.ofFormula(sheet, text, depth+1))
	})
}

// formulaAt returns a cell's formula. The library searches the sheet for the text of a shared one, until it has once found it.
func (p *precedents) formulaAt(sheet string, at address) (string, error) {
	w := p.sheets[strings.ToLower(sheet)]
	group, shared := w.groups[at]
	if shared && !w.found[group] && p.search(w) != nil {
		return "", errTooCostly
	}
	text, err := p.book.GetCellFormula(sheet, at.String())
	if shared {
		w.found[group] = text != ""
	}
	return text, err
}

func (p *precedents) search(w *worksheet) error {
	return p.read((w.last.row + w.stored + w.gaps) / passedPerRead)
}

// respell gives a cell another formula. The library would take away those of the cells that share it.
func (p *precedents) respell(sheet string, at address, text string) (err error) {
	w := p.sheets[strings.ToLower(sheet)]
	if group := w.groups[at]; w.leaders[at] {
		if p.search(w) != nil {
			return errTooCostly
		}
		defer delete(w.followers, group)
		for _, other := range w.followers[group] {
			own, bad := p.book.GetCellFormula(sheet, other.String())
			err = cmp.Or(err, bad, p.book.SetCellFormula(sheet, other.String(), own))
		}
	}
	return cmp.Or(err, p.book.SetCellFormula(sheet, at.String(), text))
}

func (p *precedents) once(r reference, follow func() error) error {
	if _, seen := p.visited[r]; !seen {
		p.visited[r] = nil // the library ends a circle by itself
		p.visited[r] = follow()
	}
	return p.visited[r]
}

func (p *precedents) ofFormula(sheet, text string, depth int) (err error) {
	if text == "" {
		return nil
	} else if depth > longestChain {
		return errUnbounded
	}
	parser := efp.ExcelParser()
	for _, token := range parser.Parse(text) {
		if token.TType == efp.TokenTypeFunction && strings.EqualFold(token.TValue, "INDIRECT") {
			return errUnbounded
		} else if token.TSubType == efp.TokenSubTypeRange && err == nil {
			err = p.ofRange(sheet, token.TValue, depth)
		}
	}
	return err
}

func (p *precedents) ofRange(sheet, text string, depth int) (err error) {
	if meanings := p.names[strings.ToLower(text)]; meanings != nil {
		for i := 0; i < len(meanings) && err == nil; i++ {
			if err = p.read(1); err == nil {
				err = p.ofFormula(sheet, meanings[i], depth+1)
			}
		}
		return err
	}
	r, err := p.resolve(sheet, text)
	if err != nil {
		return err
	}
	if err := p.read((r.last.row - r.first.row + 1) * (r.last.column - r.first.column + 1)); err != nil {
		return err
	} else if r.first == r.last {
		return p.ofCell(r.sheet, r.first, depth)
	}
	return p.once(r, func() (err error) {
		last := p.sheets[strings.ToLower(r.sheet)].last
		for row := r.first.row; row <= min(r.last.row, last.row); row++ {
			for column := r.first.column; column <= min(r.last.column, last.column) && err == nil; column++ {
				err = p.ofCell(r.sheet, address{row, column}, depth)
			}
		}
		return err
	})
}

func (p *precedents) read(cells int) error {
	if p.reads -= cells; p.reads < 0 {
		return errTooCostly
	}
	return nil
}

// resolve reads a reference such as B2, $B$2:C9, B:C, 2:3 or 'Other sheet'!B2.
func (p *precedents) resolve(sheet, text string) (reference, error) {
	cells := text
	if i := strings.LastIndex(text, "!"); i >= 0 {
		sheet, cells = strings.Trim(text[:i], "'"), text[i+1:]
	}
	w, known := p.sheets[strings.ToLower(sheet)]
	last := cmp.Or(w, &worksheet{}).last
	cells = strings.ReplaceAll(cells, "$", "")
	from, to, _ := strings.Cut(cells, ":")
	lastColumn := strings.TrimSuffix(address{1, last.column}.String(), "1")
	for _, spelt := range []string{cells, fmt.Sprintf("%s1:%s%d", from, to, max(1, last.row)), "A" + from + ":" + lastColumn + to} {
		if s, err := spanOf(spelt); err == nil && known && s.has(s.last) {
			return reference{sheet, s}, nil
		}
	}
	return reference{}, fmt.Errorf("it reads %s", text)
}

const quoted = `"(?:[^"]|"")*"`

// textOrBlankTest matches a text in quotes, with any = or <> before it.
var textOrBlankTest = regexp.MustCompile(`([<>]?=|<>)? *` + quoted)

// comparingAsText spells A1="" as A1&""="", since the library takes an empty cell for 0 in any comparison.
func comparingAsText(text string) string {
	return textOrBlankTest.ReplaceAllStringFunc(text, func(found string) string {
		if test := strings.TrimRight(strings.TrimSuffix(found, `""`), " "); test == "=" || test == "<>" {
			return `&""` + found
		}
		return found
	})
}

// thisRow matches a reference to a table's column in the formula's own row, which a spreadsheet shows as [@Beds].
var thisRow = regexp.MustCompile(`([\pL\pN_.\\]+)\[\[#This Row\], ?\[([^\]]+)\]\]`)

// withoutTables spells those references as cells, since the library knows no tables.
func (p *precedents) withoutTables(sheet string, row int, text string) string {
	if p.tables[sheet] == nil {
		p.tables[sheet] = tableColumns(p.book, sheet)
	}
	return thisRow.ReplaceAllStringFunc(text, func(whole string) string {
		if column, known := p.tables[sheet][[2]string(thisRow.FindStringSubmatch(whole)[1:])]; known {
			return address{row, column}.String()
		}
		return whole
	})
}

// tableColumns places the columns of a sheet's tables, by table and header. It leaves out any that cannot be read.
func tableColumns(book *excelize.File, sheet string) map[[2]string]int {
	places := map[[2]string]int{}
	tables, _ := book.GetTables(sheet)
	for _, table := range tables {
		covered, err := spanOf(table.Range)
		for at := covered.first; err == nil && at.column <= covered.last.column; at.column++ {
			header, _ := book.GetCellValue(sheet, at.String())
			places[[2]string{table.Name, header}] = at.column
		}
	}
	return places
}
