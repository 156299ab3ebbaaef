package formula

import (
	"cmp"
	"regexp"
	"strings"
)

// A criterion is a range, and what COUNTIF and its like ask of each cell.
type criterion struct {
	cells *grid
	holds func(any) bool
	key   any // see candidates
}

var (
	relation = regexp.MustCompile(`^(<>|[<>]?=?)`)
	// figures matches what some language may read as a number or a date.
	figures = regexp.MustCompile(`(?i)^[^\pL]*(\d|\d\W*(` + months + `)[a-z]*|(` + months + `)[a-z]*\W+\d)[^\pL]*$`)
)

const months = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"

func criterionOf(cells *grid, asked any) criterion {
	operator := ""
	if spelt, isText := asked.(string); isText {
		operator = relation.FindString(spelt)
		asked = spelt[len(operator):]
	} else if is[Fault](asked) {
		panic(unsure("it counts errors"))
	}
	c, key := criterion{cells: cells, key: ""}, keyOf(asked)
	switch {
	case asked == nil: // Excel takes an empty cell for 0
		c.key, c.holds = 0.0, func(v any) bool { return differOn(keyOf(v) == 0.0, v) }
	case asked == "" && operator == "":
		c.holds = func(v any) bool { return v == nil || v == "" || differOn(is[emptyZero](v), 0) }
	case asked == "" && (operator == "=" || operator == "<>"):
		c.holds = func(v any) bool { return differOn(v == "" || is[emptyZero](v), "") || (v == nil) == (operator == "=") }
	case operator == "<>":
		equal, _ := countsAs(asked)
		c.holds = func(v any) bool { return !equal(v) }
	case cmp.Or(operator, "=") == "=":
		c.holds, c.key = countsAs(asked)
	case !is[float64](key) || isTruthWord(text(asked)):
		panic(unsure("it counts by the order of texts"))
	default:
		c.holds = func(v any) bool { return isNumber(v) && relations[operator](compare(v, key, true)) }
	}
	return c
}

// differOn returns false, unless spreadsheets differ on what to make of a value.
func differOn(they bool, v any) bool {
	if they {
		panic(unsure("spreadsheets differ on what it makes of the value \"%.40v\"", v))
	}
	return false
}

// countsAs is equalTo for a criterion, in which a text also stands for the number that it spells.
func countsAs(asked any) (test func(any) bool, key any) {
	equal, key := equalTo(asked, true)
	spelt, isText := asked.(string)
	sought, mayBeNumber := key, isText && is[string](key) && key != "" && figures.MatchString(spelt)
	if mayBeNumber || strings.HasPrefix(spelt, "#") {
		key = ""
	}
	return func(v any) bool {
		return equal(v) || isText && !isTruthWord(spelt) && is[float64](v) && keyOf(v) == sought ||
			differOn(sought != "" && keyOf(v) == sought || mayBeNumber && is[float64](v) || v == Fault(spelt), v)
	}, key
}

// matches visits the places at which pairs of a range and a criterion all hold. It returns
// how many more there are beyond the last row and column that any of the ranges, or another, has filled.
func (s scope) matches(pairs []any, other *grid, visit func(row, column int)) (beyond float64) {
	if len(pairs)%2 != 0 {
		panic(unsure("it has a range with no criterion"))
	}
	var all []criterion
	rows, columns := other.filled()
	for i := 0; i < len(pairs); i += 2 {
		c := criterionOf(cellsOf(pairs[i]), s.one(pairs[i+1]))
		checkAlike(c.cells, other)
		r, k := c.cells.filled()
		if all, rows, columns = append(all, c), max(rows, r), max(columns, k); all[0].key == "" {
			all[0], all[len(all)-1] = c, all[0]
		}
	}
	hold := func(at func(*grid) any) bool {
		for _, c := range all {
			if !c.holds(at(c.cells)) {
				return false
			}
		}
		return true
	}
	for row := range s.candidates(all[0].cells, rows, all[0].key) {
		for column := range columns {
			if hold(func(g *grid) any { return g.at(row, column) }) {
				visit(row, column)
			}
		}
	}
	if hold(func(*grid) any { return nil }) {
		beyond = float64(other.rows)*float64(other.columns) - float64(rows)*float64(columns)
	}
	return beyond
}

func countIfs(s scope, v []any) any {
	n := 0.0
	beyond := s.matches(v, cellsOf(v[0]), func(int, int) { n++ })
	return n + beyond
}

func sumIfs(s scope, v []any) any {
	total, added := 0.0, cellsOf(v[0])
	s.matches(v[1:], added, func(row, column int) {
		if n := sound(added.at(row, column)); isNumber(n) {
			total = add(total, number(n))
		}
	})
	return total
}
