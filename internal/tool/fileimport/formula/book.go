// Package formula works out the formulas of a workbook, so that the results which it stores can be checked.
//
// It knows only what a test has compared with a real spreadsheet. Whatever else a formula needs, and whatever
// spreadsheets differ on, makes it fail, even inside IFERROR. It never guesses.
package formula

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// These keep the work in proportion to the workbook.
const (
	leastReads   = 10_000_000
	readsPerCell = 50
	deepest      = 30_000 // expressions that each wait for the next, in one formula or through several
	largestArray = 1 << 20
	longestText  = 32_767 // as in Excel
)

// ErrTooCostly means that no further formula of the workbook will be worked out.
var ErrTooCostly = errors.New("the workbook's formulas read too many cells")

// An Address counts rows and columns from 1.
type Address struct{ Row, Column int }

// A Sheet has for each cell that is not empty a *Formula, or a value: a float64, string, bool or Fault.
type Sheet map[Address]any

// A Fault is a spreadsheet's own error, such as #N/A.
type Fault string

const notFound, badValue, badReference, byZero Fault = "#N/A", "#VALUE!", "#REF!", "#DIV/0!"

// anyFault is one of which spreadsheets agree only that it is an error.
const anyFault Fault = "an error"

// A Formula may fill several cells. An array's results spread over them, and otherwise its references move with the cell.
type Formula struct {
	Text   string
	Origin Address
	Array  bool

	parsed expression
	spread any // an array's results
}

// A Book is a workbook. It is not safe for concurrent use.
type Book struct {
	Sheet       func(name string) (Sheet, error)
	Name        func(sheet, name string) (meaning string, defined bool)
	TableColumn func(sheet, table, header string) (column int, known bool)
	DayZero     time.Time // the date that the number 0 stands for, in UTC
	Now         time.Time // in the workbook's zone, or zero if that is not known

	sheets       map[string]*sheet
	reads, depth int
	allowed      int // beyond leastReads
}

type sheet struct {
	name    string
	cells   Sheet
	last    Address
	results map[Address]any
	indexes map[int]map[any][]int // by column; see candidates
}

// Result returns a cell's value, which is nil if it is empty, or why that cannot be known.
func (b *Book) Result(sheet string, at Address) (any, error) {
	v := settle(func() any { return b.valueAt(b.sheetNamed(sheet), at) })
	if why, failed := v.(unknown); failed {
		return nil, why.error
	} else if is[emptyZero](v) {
		v = nil
	}
	return v, nil
}

// Working out ends in a panic with a Fault, which a formula may catch, or with an unknown, which none can.
type unknown struct{ error }

func unsure(format string, args ...any) unknown { return unknown{fmt.Errorf(format, args...)} }

// caught returns the result of some work, or the T with which it panics.
func caught[T any](work func() any) (v any) {
	defer func() {
		if r := recover(); r != nil {
			if _, wanted := r.(T); !wanted {
				panic(r)
			}
			v = r
		}
	}()
	return work()
}

func settle(work func() any) any { return caught[unknown](func() any { return caught[Fault](work) }) }

func (b *Book) read(cells int) {
	if b.reads += cells; b.reads > leastReads+b.allowed {
		b.reads = leastReads + b.allowed
		panic(unknown{ErrTooCostly})
	}
}

func (b *Book) sheetNamed(name string) *sheet {
	if s := b.sheets[strings.ToLower(name)]; s != nil {
		return s
	}
	cells, err := b.Sheet(name)
	if err != nil {
		b.read(leastReads / 10) // it may have been read to its end
		panic(unsure("sheet %.40q: %w", name, err))
	}
	s := &sheet{name: name, cells: cells, results: map[Address]any{}, indexes: map[int]map[any][]int{}}
	for at := range cells {
		s.last = Address{max(s.last.Row, at.Row), max(s.last.Column, at.Column)}
	}
	if b.allowed += readsPerCell * len(cells); b.sheets == nil {
		b.sheets = map[string]*sheet{}
	}
	b.sheets[strings.ToLower(name)] = s
	return s
}

// valueAt returns a cell's value, which may be a Fault.
func (b *Book) valueAt(s *sheet, at Address) any {
	b.read(1)
	f, isFormula := s.cells[at].(*Formula)
	if !isFormula {
		return s.cells[at]
	}
	v, known := s.results[at]
	if !known {
		s.results[at] = unknown{errCircular}
		depth := b.depth
		v = settle(func() any { return scope{Book: b, sheet: s, at: at, Formula: f, arrays: f.Array}.result() })
		s.results[at], b.depth = v, depth
	}
	if why, failed := v.(unknown); failed {
		panic(why)
	}
	return v
}

var errCircular = errors.New("it needs its own result")

// A scope is the cell whose formula is being worked out.
type scope struct {
	*Book
	*Formula
	sheet  *sheet
	at     Address
	arrays bool // what takes one value is applied to each of a range
	// forGrid says that the value is for a function that takes ranges. Some of those have their arguments worked out as arrays.
	forGrid bool
	named   bool // the expression is a name's meaning
}

func (s scope) result() (v any) {
	if s.parsed == nil {
		s.read(len(s.Text) / 8)
		s.parsed = parse(s.Text)
	}
	if s.Array && s.spread == nil {
		s.spread = s.eval(s.parsed)
	}
	if s.Array {
		v = element(s.spread, s.at.Row-s.Origin.Row, s.at.Column-s.Origin.Column)
	} else {
		v = s.one(s.eval(s.parsed))
	}
	if v == nil {
		return emptyZero{}
	}
	return v
}

// eval returns a value or a *grid.
func (s scope) eval(e expression) any {
	if s.depth++; s.depth > deepest {
		panic(unsure("too many formulas each need the next"))
	}
	s.read(1)
	v := e(s)
	s.depth--
	return v
}
