package formula

import (
	"math"
	"slices"
	"strings"
	"time"
)

// A function takes between so many arguments, and works out those that it needs.
type function struct {
	least, most int
	call        func(scope, []expression) any
}

const many = 255

// eager is a function of values and grids, any of which may be a Fault.
func eager(least, most int, f func(scope, []any) any) function {
	return function{least, most, func(s scope, args []expression) any {
		inner := s
		inner.forGrid = true
		return f(s, inner.evalAll(args))
	}}
}

// elementwise is a function of single values, which an array formula applies to each place of its ranges.
func elementwise(least, most int, f func(scope, []any) any) function {
	return function{least, most, func(s scope, args []expression) any {
		return s.each(s.evalAll(args), func(v []any) any { return f(s, v) })
	}}
}

func (s scope) evalAll(args []expression) []any {
	values := make([]any, len(args))
	for i, e := range args {
		values[i] = s.attempt(e)
	}
	return values
}

// attempt is eval, but returns any Fault.
func (s scope) attempt(e expression) any {
	depth := s.depth
	v := caught[Fault](func() any { return s.eval(e) })
	s.depth = depth
	return v
}

// single is a function of single values. Its last arguments have defaults.
func single(least int, f func([]any) any, defaults ...any) function {
	return elementwise(least, least+len(defaults), func(_ scope, v []any) any {
		if v = append(v[:len(v):len(v)], defaults[len(v)-least:]...); len(v) > 1 && slices.ContainsFunc(v, is[Fault]) { // another argument may fail first
			return anyFault
		}
		return f(v)
	})
}

// functions are all that are known. Each must be in testdata/formulas.txt.
var functions = map[string]function{
	"TRUE":  single(0, func([]any) any { return true }),
	"FALSE": single(0, func([]any) any { return false }),
	"NA":    single(0, func([]any) any { return notFound }),
	"NOT":   single(1, func(v []any) any { return !truth(v[0]) }),
	"AND":   logical(func(all []bool) bool { return !slices.Contains(all, false) }),
	"OR":    logical(func(all []bool) bool { return slices.Contains(all, true) }),

	"IF":      choice(2, 3, chooseIf),
	"IFS":     choice(2, many, chooseFirst),
	"SWITCH":  choice(3, many, chooseEqual),
	"CHOOSE":  choice(2, many, chooseNth),
	"IFERROR": choice(2, 2, chooseUnless(is[Fault])),
	"IFNA":    choice(2, 2, chooseUnless(isNotFound)),

	"ISBLANK":  single(1, func(v []any) any { return v[0] == nil }),
	"ISERROR":  single(1, func(v []any) any { return is[Fault](v[0]) }),
	"ISNA":     single(1, func(v []any) any { return isNotFound(v[0]) }),
	"ISTEXT":   single(1, func(v []any) any { return is[string](v[0]) }),
	"ISNUMBER": single(1, func(v []any) any { return differOn(is[emptyZero](v[0]), "") || isNumber(v[0]) }),

	"ABS":       single(1, func(v []any) any { return math.Abs(number(v[0])) }),
	"CEILING":   single(2, toMultiple(math.Ceil)),
	"FLOOR":     single(2, toMultiple(math.Floor)),
	"INT":       single(1, func(v []any) any { return math.Floor(shown(number(v[0]))) }),
	"MOD":       single(2, remainder),
	"ROUND":     single(1, rounding(math.Round), 0.0),
	"ROUNDUP":   single(1, rounding(math.Ceil), 0.0),
	"ROUNDDOWN": single(1, rounding(math.Floor), 0.0),
	"TRUNC":     single(1, rounding(math.Floor), 0.0),
	"VALUE":     single(1, valueOf),

	"SUM":        total(sum),
	"AVERAGE":    total(func(all []float64) float64 { return divide(sum(all), float64(len(all))) }),
	"MIN":        total(extreme(slices.Min)),
	"MAX":        total(extreme(slices.Max)),
	"COUNT":      tally(isNumber),
	"COUNTA":     tally(func(any) bool { return true }),
	"COUNTBLANK": eager(1, 1, func(s scope, v []any) any { return countIfs(s, []any{v[0], ""}) }),
	"COUNTIF":    eager(2, 2, countIfs),
	"COUNTIFS":   eager(2, many, countIfs),
	"SUMIF":      eager(2, 3, func(s scope, v []any) any { return sumIfs(s, []any{v[2%len(v)], v[0], v[1]}) }),
	"SUMIFS":     eager(3, many, sumIfs),
	"SUBTOTAL":   eager(2, many, subtotal),
	"SUMPRODUCT": {1, many, sumProduct},

	"INDEX":   eager(2, 3, index),
	"MATCH":   eager(2, 3, match),
	"LOOKUP":  eager(3, 3, func(s scope, v []any) any { return s.beside(v, false) }),
	"VLOOKUP": eager(3, 4, lookUpIn(func(g *grid, n int) *grid { return g.part(0, g.rows, n, 1) })),
	"HLOOKUP": eager(3, 4, lookUpIn(func(g *grid, n int) *grid { return g.part(n, 1, 0, g.columns) })),
	"XLOOKUP": eager(3, 4, lookUpOrElse),
	"ROW":     eager(0, 1, rowOf),

	"CONCAT":      eager(1, many, concat),
	"CONCATENATE": elementwise(1, many, func(_ scope, v []any) any { return join(v) }),
	"EXACT":       single(2, func(v []any) any { return text(v[0]) == text(v[1]) }),
	"FIND":        single(2, finding(false), 1.0),
	"SEARCH":      single(2, finding(true), 1.0),
	"LEN":         single(1, func(v []any) any { return float64(len(letters(v[0]))) }),
	"LEFT":        single(1, func(v []any) any { return middle(letters(v[0]), 0, whole(v[1])) }, 1.0),
	"MID":         single(3, func(v []any) any { return middle(letters(v[0]), whole(v[1])-1, whole(v[2])) }),
	"RIGHT":       single(1, func(v []any) any { return middle(letters(v[0]), max(0, len(letters(v[0]))-whole(v[1])), whole(v[1])) }, 1.0),
	"LOWER":       single(1, casing(strings.ToLower)),
	"UPPER":       single(1, casing(strings.ToUpper)),
	"SUBSTITUTE":  single(3, substitute),
	"PROPER":      single(1, casing(proper)),
	"CHAR":        single(1, character),
	"HYPERLINK":   elementwise(1, 2, func(_ scope, v []any) any { return label(v) }),
	"TEXT":        elementwise(2, 2, scope.formatted),
	"TRIM":        single(1, trim),

	"DATE":  elementwise(3, 3, scope.date),
	"TODAY": eager(0, 0, func(s scope, _ []any) any { return math.Floor(s.now()) }),
	"NOW":   eager(0, 0, func(s scope, _ []any) any { return s.now() }),
	"YEAR":  ofDate(time.Time.Year),
	"MONTH": ofDate(func(t time.Time) int { return int(t.Month()) }),
	"DAY":   ofDate(time.Time.Day),
}
