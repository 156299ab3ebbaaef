package formula

import "slices"

const sheetRows, sheetColumns = 1 << 20, 1 << 14

// A grid is a range of a sheet, or an array. Its rows and columns count from 0.
type grid struct {
	rows, columns int
	at            func(row, column int) any

	ofCells bool   // it is no array
	sheet   *sheet // of a range, unless that has been turned
	first   Address
}

func (s scope) rangeOf(in *sheet, from, to Address) *grid {
	first := Address{min(from.Row, to.Row), min(from.Column, to.Column)}
	return &grid{
		rows: max(from.Row, to.Row) - first.Row + 1, columns: max(from.Column, to.Column) - first.Column + 1, ofCells: true, sheet: in, first: first,
		at: func(row, column int) any { return s.valueAt(in, Address{first.Row + row, first.Column + column}) },
	}
}

func arrayOf(columns int, values []any) *grid {
	return &grid{rows: len(values) / columns, columns: columns, at: func(row, column int) any { return values[row*columns+column] }}
}

func gridOf(v any) *grid {
	if g, is := v.(*grid); is {
		return g
	}
	return arrayOf(1, []any{v})
}

// part returns some of a grid's rows and columns.
func (g *grid) part(row, rows, column, columns int) *grid {
	if row < 0 || column < 0 {
		panic(badValue)
	} else if row+rows > g.rows || column+columns > g.columns {
		panic(badReference)
	}
	return &grid{rows, columns, func(r, c int) any { return g.at(row+r, column+c) }, g.ofCells, g.sheet, Address{g.first.Row + row, g.first.Column + column}}
}

// filled returns how many of its rows and columns may have anything.
func (g *grid) filled() (rows, columns int) {
	if g.sheet == nil {
		return g.rows, g.columns
	}
	return max(0, min(g.rows, g.sheet.last.Row-g.first.Row+1)), max(0, min(g.columns, g.sheet.last.Column-g.first.Column+1))
}

// values returns those that are not empty.
func (g *grid) values() (all []any) {
	rows, columns := g.filled()
	for row := range rows {
		for column := range columns {
			if v := g.at(row, column); v != nil {
				all = append(all, v)
			}
		}
	}
	return all
}

// asColumn takes a single row or column.
func (g *grid) asColumn() *grid {
	if g.columns == 1 {
		return g
	} else if g.rows > 1 {
		panic(unsure("it searches several rows and columns"))
	}
	return &grid{rows: g.columns, columns: 1, ofCells: g.ofCells, at: func(row, _ int) any { return g.at(0, row) }}
}

func isSeveral(v any) bool {
	g, is := v.(*grid)
	return is && (g.rows > 1 || g.columns > 1)
}

// element returns what a value gives at one place of an array. A single row or column repeats.
func element(v any, row, column int) any {
	g, is := v.(*grid)
	if !is {
		return v
	} else if g.rows > 1 && row >= g.rows || g.columns > 1 && column >= g.columns {
		panic(unsure("its ranges differ in size"))
	}
	return g.at(row%g.rows, column%g.columns)
}

// one returns a single value. Of a column, that is the one in the formula's own row, where every spreadsheet takes it so.
func (s scope) one(v any) any {
	if !isSeveral(v) {
		return element(v, 0, 0)
	}
	g := gridOf(v)
	row := s.at.Row - g.first.Row
	if s.arrays || s.forGrid || g.sheet == nil || g.columns > 1 || row < 0 || row >= g.rows {
		panic(unsure("it has several values where one is needed"))
	}
	return g.at(row, 0)
}

// each applies a function of single values, in an array to each of its places.
func (s scope) each(args []any, f func([]any) any) any {
	single := make([]any, len(args))
	apply := func() any {
		for _, v := range single {
			if t, is := v.(string); is {
				s.read(len(t) / 64)
			}
		}
		return f(single)
	}
	if !s.arrays || !slices.ContainsFunc(args, isSeveral) {
		for i, v := range args {
			single[i] = s.one(v)
		}
		return apply()
	}
	rows, columns := 1, 1
	for _, v := range args {
		rows, columns = max(rows, gridOf(v).rows), max(columns, gridOf(v).columns)
	}
	if rows > largestArray/columns {
		panic(unknown{ErrTooCostly})
	}
	s.read(rows * columns)
	results := make([]any, rows*columns)
	for n := range results {
		for i, v := range args {
			single[i] = element(v, n/columns, n%columns)
		}
		results[n] = caught[Fault](apply)
	}
	return arrayOf(columns, results)
}
