package formula

import (
	"math"
	"strings"
	"time"
)

func isNumber(v any) bool {
	if is[bool](v) {
		panic(unsure("spreadsheets differ on whether true and false are numbers"))
	}
	return is[float64](v) || is[emptyZero](v)
}

func valueOf(v []any) any {
	if !isNumber(sound(v[0])) && text(v[0]) == "" {
		panic(unsure("spreadsheets differ on the VALUE of a blank"))
	}
	return number(v[0])
}

func remainder(v []any) any {
	x, y := number(v[0]), number(v[1])
	if x != math.Trunc(x) || y != math.Trunc(y) {
		panic(unsure("spreadsheets round the MOD of a fraction differently"))
	}
	return x - y*math.Floor(divide(x, y))
}

// rounding takes what rounds a number's size to a whole one.
func rounding(round func(float64) float64) func([]any) any {
	return func(v []any) any {
		n, scale := number(v[0]), math.Pow10(whole(v[1]))
		return shown(finite(math.Copysign(round(shown(math.Abs(n)*scale))/scale, n)))
	}
}

// toMultiple is FLOOR or CEILING.
func toMultiple(round func(float64) float64) func([]any) any {
	return func(v []any) any {
		n, step := number(v[0]), number(v[1])
		if n < 0 || step <= 0 {
			panic(unsure("spreadsheets differ on multiples that are not positive"))
		}
		return shown(finite(round(shown(divide(n, step))) * step))
	}
}

// total is a function of numbers.
func total(f func([]float64) float64) function {
	return eager(1, many, func(_ scope, args []any) any { return f(numbersIn(args)) })
}

// numbersIn passes over a range's texts.
func numbersIn(args []any) (all []float64) {
	for _, arg := range args {
		if is[string](arg) {
			panic(unsure("it totals a text"))
		}
		for _, v := range gridOf(arg).values() {
			if isNumber(sound(v)) {
				all = append(all, number(v))
			}
		}
	}
	return all
}

// subtotal sums along a row, as a spreadsheet does while that row is shown.
func subtotal(s scope, args []any) any {
	if kind := number(s.one(args[0])); kind != 9 && kind != 109 {
		panic(unsure("it uses SUBTOTAL for more than a sum"))
	}
	for _, arg := range args[1:] {
		g := cellsOf(arg)
		if g.rows > 1 {
			panic(unsure("its SUBTOTAL depends on which rows are hidden"))
		}
		_, columns := g.filled()
		s.read(columns)
		for i := range columns {
			if f, is := g.sheet.cells[Address{g.first.Row, g.first.Column + i}].(*Formula); is && strings.Contains(fold(f.Text), "subtotal") {
				panic(unsure("it has a SUBTOTAL of another"))
			}
		}
	}
	return sum(numbersIn(args[1:]))
}

func sum(all []float64) (total float64) {
	for _, n := range all {
		total = add(total, n)
	}
	return total
}

func extreme(of func([]float64) float64) func([]float64) float64 {
	return func(all []float64) float64 {
		if all == nil {
			return 0
		}
		return of(all)
	}
}

// tally counts some of the cells of ranges that are not empty.
func tally(counts func(any) bool) function {
	return eager(1, many, func(_ scope, args []any) any {
		n := 0.0
		for _, arg := range args {
			for _, v := range cellsOf(arg).values() {
				if counts(v) {
					n++
				}
			}
		}
		return n
	})
}

// cellsOf takes an argument that must be a range.
func cellsOf(v any) *grid {
	g := gridOf(v)
	if g.sheet == nil {
		panic(unsure("it counts something other than cells"))
	}
	return g
}

func sumProduct(s scope, args []expression) any {
	s.arrays = true
	factors := s.evalAll(args)
	for _, v := range factors {
		checkAlike(gridOf(sound(v)), gridOf(factors[0]))
	}
	total := 0.0
	for _, v := range gridOf(s.each(factors, product)).values() {
		total = add(total, number(v))
	}
	return total
}

func product(factors []any) any {
	all := 1.0
	for _, v := range factors {
		if isNumber(sound(v)) {
			all *= number(v)
		} else {
			all = 0
		}
	}
	return finite(all)
}

func checkAlike(a, b *grid) {
	if a.rows != b.rows || a.columns != b.columns {
		panic(unsure("its ranges differ in size"))
	}
}

const secondsPerDay = 24 * 60 * 60

// modern returns a date on whose number spreadsheets agree. Some have a 29 February 1900.
func modern(t time.Time) time.Time {
	if t.Year() < 1904 || t.Year() > 9999 {
		panic(unsure("it has a date in the year %d", t.Year()))
	}
	return t
}

func (b *Book) date(v []any) any {
	return float64(modern(time.Date(whole(v[0]), time.Month(whole(v[1])), whole(v[2]), 0, 0, 0, 0, time.UTC)).Unix()-b.DayZero.Unix()) / secondsPerDay
}

func (b *Book) now() float64 {
	if b.Now.IsZero() {
		panic(unsure("it reads the clock, and nothing says in which zone"))
	}
	_, offset := b.Now.Zone()
	return float64(b.Now.Unix()+int64(offset)-b.DayZero.Unix()) / secondsPerDay
}

func ofDate(part func(time.Time) int) function {
	return elementwise(1, 1, func(s scope, v []any) any {
		return float64(part(modern(s.DayZero.AddDate(0, 0, whole(v[0])))))
	})
}
