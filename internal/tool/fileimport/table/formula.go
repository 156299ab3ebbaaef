package table

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/tool/fileimport/formula"
)

// A program that changes a workbook's inputs can leave its formulas' old results in it, and no sign of that.
// So each formula that is read is worked out again. See journal/checking-formulas.md.

// checkResults returns what is wrong with the stored results of the wanted columns' formulas, and notes which are empty.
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
	in, err := newInputs(s.book)
	book := in.forFormulas(s.from1904, s.zone)
	for i := 0; i < len(cells) && err == nil; i++ {
		at := cells[i]
		switch result, why := book.Result(s.name, at.inFormulas()); {
		case errors.Is(why, formula.ErrTooCostly):
			err = why
		case s.cells[at].Kind == "e": // refused for what it shows
		case why != nil:
			faults[at] = unchecked(at, why)
		default:
			s.empty[at] = result == nil
			faults[at] = compareResult(at, in.valueOf(s.cells[at]), result)
		}
	}
	for i := 0; i < len(cells) && err != nil; i++ {
		faults[cells[i]] = unchecked(cells[i], err)
	}
	return faults
}

func unchecked(at address, why error) error {
	return fmt.Errorf("the result of the formula in %s cannot be checked (%w): open the workbook in a spreadsheet, recalculate it, and save it as CSV", at, why)
}

// formulaCells lists the cells of the wanted columns that a formula fills, from the top.
func (s *sheet) formulaCells() (cells []address) {
	for at, h := range s.cells {
		if h.Formula != nil || h.array != (address{}) {
			cells = append(cells, at)
		}
	}
	slices.SortFunc(cells, func(a, b address) int { return cmp.Or(a.row-b.row, a.column-b.column) })
	return cells
}

func compareResult(at address, stored, result any) error {
	const rounding, mostOff = 1e-12, 0.1 // two long ids may differ in their last digit
	a, b := numberIn(stored), numberIn(result)
	if spelt(stored) == spelt(result) || result == nil && a == 0 || math.Abs(a-b) <= min(rounding*max(1, math.Abs(a)), mostOff) {
		return nil
	}
	return fmt.Errorf("%s holds %q, which may be out of date, since its formula gives %q: open the workbook in a spreadsheet, recalculate it, and save it as CSV",
		at, spelt(stored), spelt(result))
}

// numberIn returns NaN for what is no number. Some spreadsheets store true and false as 1 and 0.
func numberIn(v any) float64 {
	switch v {
	case true:
		return 1
	case false:
		return 0
	}
	if n, is := v.(float64); is {
		return n
	}
	return math.NaN()
}

func spelt(v any) string {
	switch v := v.(type) {
	case nil:
		return ""
	case bool:
		return strings.ToUpper(strconv.FormatBool(v))
	}
	return fmt.Sprint(v)
}
