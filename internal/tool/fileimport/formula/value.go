package formula

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// An emptyZero is the result of a formula that gives an empty cell. It is 0, and some spreadsheets also take it for "".
type emptyZero struct{}

// sound returns a value, unless it is a Fault.
func sound(v any) any {
	if fault, is := v.(Fault); is {
		panic(fault)
	}
	return v
}

func is[T any](v any) bool {
	_, so := v.(T)
	return so
}

var wholeNumber = regexp.MustCompile(`^ *-?\d{1,15} *$`)

func number(v any) float64 {
	switch v := sound(v).(type) {
	case float64:
		return v
	case bool:
		if v {
			return 1
		}
	case string:
		if n, err := strconv.ParseFloat(strings.TrimSpace(v), 64); err == nil && wholeNumber.MatchString(v) {
			return n
		} else if strings.ContainsFunc(v, unicode.IsDigit) || isTruthWord(v) {
			panic(unsure("whether %.40q is a number depends on the spreadsheet's language", v))
		}
		panic(badValue)
	}
	return 0
}

func isTruthWord(s string) bool { return strings.EqualFold(s, "true") || strings.EqualFold(s, "false") }

func whole(v any) int { return int(min(max(number(v), -math.MaxInt32/2), math.MaxInt32/2)) }

// shown rounds a number to the digits that a spreadsheet keeps.
func shown(n float64) float64 {
	if n == math.Trunc(n) && math.Abs(n) < 1e15 {
		return n
	}
	n, _ = strconv.ParseFloat(strconv.FormatFloat(n, 'g', 15, 64), 64)
	return n
}

func text(v any) string {
	switch v := sound(v).(type) {
	case nil:
		return ""
	case string:
		return v
	case float64:
		if v == 0 {
			return "0"
		} else if size := math.Abs(v); 1e-4 <= size && size < 1e15 {
			return strconv.FormatFloat(shown(v), 'f', -1, 64)
		}
	}
	panic(unsure("spreadsheets differ on how to spell one of its values"))
}

func truth(v any) bool {
	if is[string](v) {
		panic(unsure("it takes a text for true or false"))
	}
	return number(v) != 0
}

func fold(s string) string { return strings.ToLower(s) }

var plainWord = regexp.MustCompile(`^[a-z\d]*$`)

// compare orders two values as = and < do. Unless ordered, only whether it is 0 counts.
func compare(a, b any, ordered bool) int {
	a, b = sound(a), sound(b)
	switch aText, bText := is[string](a), is[string](b); {
	case is[bool](a) != is[bool](b) && a != nil && b != nil && (ordered || !aText && !bText):
		panic(unsure("spreadsheets differ on how true and false compare with other values"))
	case !aText && !bText:
		return cmp.Compare(shown(number(a)), shown(number(b)))
	case !aText && a != nil && (!is[emptyZero](a) || b != ""):
		return -1
	case !bText && b != nil && (!is[emptyZero](b) || a != ""):
		return 1
	}
	x, y := fold(text(a)), fold(text(b))
	if ordered && x != y && x != "" && y != "" && !plainWord.MatchString(x+y) {
		panic(unsure("the order of %.40q and %.40q depends on the spreadsheet's language", x, y))
	}
	return strings.Compare(x, y)
}

var relations = map[string]func(order int) bool{
	"=": func(o int) bool { return o == 0 }, "<>": func(o int) bool { return o != 0 },
	"<": func(o int) bool { return o < 0 }, "<=": func(o int) bool { return o <= 0 },
	">": func(o int) bool { return o > 0 }, ">=": func(o int) bool { return o >= 0 },
}

func operate(operator string, a, b any) any {
	if holds := relations[operator]; holds != nil {
		return holds(compare(a, b, operator != "=" && operator != "<>"))
	} else if operator == "&" {
		return join([]any{a, b})
	}
	switch x, y := number(a), number(b); operator {
	case "+":
		return add(x, y)
	case "-":
		return add(x, -y)
	case "*":
		return finite(x * y)
	case "/":
		return divide(x, y)
	default:
		if x == 0 && y == 0 {
			x = math.NaN()
		}
		return finite(math.Pow(finite(x), y))
	}
}

// add gives 0 where only rounding is left, as spreadsheets do.
func add(x, y float64) float64 {
	if shown(x) == -shown(y) {
		return 0
	}
	return finite(x + y)
}

func divide(x, y float64) float64 {
	if y == 0 {
		panic(byZero)
	}
	return finite(x / y)
}

func finite(n float64) float64 {
	if math.IsNaN(n) || math.IsInf(n, 0) {
		panic(unsure("some of it gives no number"))
	}
	return n
}

func join(values []any) any {
	var all strings.Builder
	for _, v := range values {
		all.WriteString(text(v))
		checkLength(all.Len())
	}
	return all.String()
}

func checkLength(bytes int) {
	if bytes > longestText {
		panic(unsure("it makes too long a text"))
	}
}
