package formula

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// keyOf returns what is equal for any two values that some spreadsheet's look-up takes for equal.
func keyOf(v any) any {
	switch v := v.(type) {
	case nil:
		return ""
	case Fault:
		return v
	case string:
		if isTruthWord(v) {
			return number(strings.EqualFold(v, "true"))
		} else if v == "" || strings.Trim(v, " 0123456789.+-eE") != "" {
			return fold(v)
		} else if n, err := strconv.ParseFloat(strings.TrimSpace(v), 64); err == nil {
			return shown(n)
		}
		return fold(v)
	}
	return shown(number(v))
}

// emptyText is the key of "" in an index, which leaves out the empty cells.
type emptyText struct{}

// indexOf returns the rows of each key in a column, or nil if the column has a formula.
func (s scope) indexOf(in *sheet, column int) map[any][]int {
	index, known := in.indexes[column]
	if known {
		return index
	}
	s.read(in.last.Row)
	index = map[any][]int{}
	for row := 1; row <= in.last.Row && index != nil; row++ {
		if v := in.cells[Address{row, column}]; is[*Formula](v) {
			index = nil
		} else if key := keyOf(v); key != "" {
			index[key] = append(index[key], row)
		} else if v == "" {
			index[emptyText{}] = append(index[emptyText{}], row)
		}
	}
	in.indexes[column] = index
	return index
}

// candidates yields those of a grid's first rows that may have a key, or with the key "" all of them.
// Without an index, a column of look-ups would cost the square of its length.
func (s scope) candidates(g *grid, rows int, key any) iter.Seq[int] {
	return func(yield func(int) bool) {
		if key == "" || g.sheet == nil || g.columns > 1 || s.indexOf(g.sheet, g.first.Column) == nil {
			for row := range rows {
				if !yield(row) {
					return
				}
			}
			return
		}
		found := s.indexOf(g.sheet, g.first.Column)[key]
		from, _ := slices.BinarySearch(found, g.first.Row)
		for _, row := range found[from:] {
			if row-g.first.Row >= rows || !yield(row-g.first.Row) {
				return
			}
		}
	}
}

// equalTo returns the test for being a value, and the key of all that pass it, or "".
func equalTo(sought any, wild bool) (test func(any) bool, key any) {
	if pattern, isText := sought.(string); isText && wild && hasWildcards(pattern) {
		like := wildcards("^", fold(pattern), "$")
		return func(v any) bool {
			if v != nil && !is[string](v) && slices.ContainsFunc([]string{fold(fmt.Sprint(v)), fmt.Sprint(keyOf(v))}, like.MatchString) {
				panic(unsure("spreadsheets differ on whether %.40q matches what is no text", pattern))
			}
			return is[string](v) && like.MatchString(fold(text(v)))
		}, ""
	}
	return func(v any) bool { return v != nil && !is[Fault](v) && compare(sought, v, false) == 0 }, keyOf(sought)
}

// find returns the place of a value in a column, or none.
func (s scope) find(sought any, column *grid, wild bool) int {
	test, key := equalTo(sound(sought), wild)
	differOn(wild && is[string](sought) && hasWildcards(text(sought)) && !column.ofCells, sought)
	if sought == nil { // only some spreadsheets find it in an empty text
		test, key = func(v any) bool { return differOn(v == "", v) }, emptyText{}
	}
	rows, _ := column.filled()
	for row := range s.candidates(column, rows, key) {
		if v := column.at(row, 0); test(v) || differOn(is[string](sought) && is[float64](v) && keyOf(v) == key, v) {
			return row
		}
	}
	return none
}

// findSorted returns the place of the last value in a column that is no greater than one, or none.
func findSorted(sought any, column *grid) int {
	found := none
	var last any
	rows, _ := column.filled()
	for row := range rows {
		v := column.at(row, 0)
		if v == nil || last == nil && is[string](v) && !is[string](sought) { // a header
			continue
		} else if sound(sought) == nil || is[Fault](v) || is[string](v) != is[string](sought) || last != nil && compare(last, v, true) > 0 {
			panic(unsure("it seeks a blank, or the nearest among values that are not in order"))
		}
		if last = v; compare(v, sought, true) <= 0 {
			found = row
		}
	}
	return found
}

func (s scope) place(sought, among any, exact bool) (place int) {
	if column := gridOf(sound(among)).asColumn(); exact {
		place = s.find(s.one(sought), column, true)
	} else {
		place = findSorted(s.one(sought), column)
	}
	if place == none {
		panic(notFound)
	}
	return place
}

// beside takes a value, where to seek it, and the results that lie beside that.
func (s scope) beside(v []any, exact bool) any {
	return resultsOf(v).at(s.place(v[0], v[1], exact), 0)
}

func resultsOf(v []any) *grid {
	results := gridOf(sound(v[2])).asColumn()
	checkAlike(gridOf(sound(v[1])).asColumn(), results)
	return results
}

func lookUpIn(line func(*grid, int) *grid) func(scope, []any) any {
	return func(s scope, v []any) any {
		table, exact := gridOf(sound(v[1])), len(v) > 3 && !truth(s.one(v[3]))
		results := caught[Fault](func() any { return line(table, whole(s.one(v[2]))-1) })
		if is[Fault](results) {
			return anyFault
		}
		return s.beside([]any{v[0], line(table, 0), results}, exact)
	}
}

func lookUpOrElse(s scope, v []any) any {
	if results, place := resultsOf(v), s.find(s.one(v[0]), gridOf(v[1]).asColumn(), false); place != none {
		return results.part(place, 1, 0, 1)
	} else if len(v) > 3 && !is[emptyZero](v[3]) {
		return v[3]
	}
	return notFound
}

func match(s scope, v []any) any {
	order := number(s.one(append(v, 1.0)[2]))
	if order < 0 {
		panic(unsure("it uses MATCH on values that fall"))
	}
	return float64(s.place(v[0], v[1], order == 0) + 1)
}

func index(s scope, v []any) any {
	g, row, column := gridOf(sound(v[0])), whole(s.one(v[1])), 1
	if len(v) > 2 {
		column = whole(s.one(v[2]))
	} else {
		g = g.asColumn()
	}
	if row != 0 {
		g = g.part(row-1, 1, 0, g.columns)
	}
	if column != 0 {
		g = g.part(0, g.rows, column-1, 1)
	}
	return g
}

func rowOf(s scope, v []any) any {
	if s.arrays || len(v) > 0 && isSeveral(v[0]) {
		panic(unsure("it uses ROW for several rows"))
	} else if len(v) > 0 {
		return float64(cellsOf(v[0]).first.Row)
	}
	return float64(s.at.Row)
}
