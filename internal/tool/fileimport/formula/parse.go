package formula

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// An expression is a part of a formula. It gives a value or a *grid.
type expression func(scope) any

const sheetPattern = `(?:'(?:[^']|'')+'|[\pL\pN_.]+)!`

var token = regexp.MustCompile(`^\s*("(?:[^"]|"")*"` + // a text
	`|#[A-Z/0]+[!?]?` + // a fault
	`|(?:` + sheetPattern + `)?\$?\d+:\$?\d+` + // whole rows
	`|(?:` + sheetPattern + `)?[$\pL_\\][$\pL\pN_.\\]*(?::[$A-Z\d]+|\[\[#This Row\], ?\[[^\]]+\]\]|\()?` + // a reference, a name or a function
	`|(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?|<>|<=|>=|\S)`)

// precedence has the operators, from the loosest.
var precedence = [][]string{{"=", "<>", "<", "<=", ">", ">="}, {"&"}, {"+", "-"}, {"*", "/"}, {"^"}}

type parser struct{ next, rest string }

func parse(text string) expression {
	const longest = 4 * 8192 // Excel allows that many characters
	if text == "" || len(text) > longest {
		panic(unsure("its text is missing, or too long"))
	}
	p := &parser{rest: strings.TrimPrefix(text, "=")}
	p.take()
	e := p.operation(0)
	p.expect("")
	return e
}

func (p *parser) take() (taken string) {
	found := token.FindString(p.rest)
	taken, p.next, p.rest = p.next, strings.TrimLeft(found, " \t\n\f\r"), p.rest[len(found):]
	return taken
}

func (p *parser) skip(t string) bool { return p.next == t && p.take() == t }

func (p *parser) expect(t string) {
	if !p.skip(t) {
		panic(unsure("it cannot be read at %.40q", p.next+p.rest))
	}
}

func constant(v any) expression { return func(scope) any { return v } }

func (p *parser) operation(level int) expression {
	if level == len(precedence) {
		return p.signed()
	}
	e := p.operation(level + 1)
	for slices.Contains(precedence[level], p.next) {
		e = binary(p.take(), e, p.operation(level+1))
	}
	return e
}

func binary(operator string, a, b expression) expression {
	apply := func(v []any) any { return operate(operator, v[0], v[1]) }
	return func(s scope) any { return s.each([]any{s.eval(a), s.eval(b)}, apply) }
}

func (p *parser) signed() expression {
	if p.skip("-") {
		return binary("-", constant(0.0), p.signed())
	} else if p.skip("+") {
		return p.signed()
	}
	e := p.operand()
	for p.skip("%") {
		e = binary("/", e, constant(100.0))
	}
	return e
}

// literal returns the value that a token spells, or nil.
func literal(t string) any {
	switch n, err := strconv.ParseFloat(t, 64); {
	case err == nil && t[0] <= '9':
		return n
	case len(t) > 1 && t[0] == '"':
		return strings.ReplaceAll(t[1:len(t)-1], `""`, `"`)
	case len(t) > 1 && t[0] == '#':
		return Fault(t)
	case isTruthWord(t):
		return strings.EqualFold(t, "true")
	}
	return nil
}

func (p *parser) operand() expression {
	switch t := p.take(); {
	case literal(t) != nil:
		return constant(literal(t))
	case t == "(":
		e := p.operation(0)
		p.expect(")")
		return e
	case t == "{":
		return constant(p.array())
	case strings.HasSuffix(t, "("):
		return p.call(strings.TrimPrefix(strings.ToUpper(t[:len(t)-1]), "_XLFN."))
	default:
		return reference(t)
	}
}

func (p *parser) array() *grid {
	var rows [][]any
	for more := true; more; more = p.skip(";") {
		var row []any
		for more := true; more; more = p.skip(",") {
			negative, v := p.skip("-"), literal(p.take())
			if negative {
				v = -number(v)
			}
			row = append(row, v)
		}
		if rows = append(rows, row); len(row) != len(rows[0]) || slices.Contains(row, nil) {
			panic(unsure("it has a malformed array"))
		}
	}
	p.expect("}")
	return arrayOf(len(rows[0]), slices.Concat(rows...))
}

func (p *parser) call(name string) expression {
	var args []expression
	for more := p.next != ")"; more; more = p.skip(",") {
		if p.next == "," || p.next == ")" {
			args = append(args, constant(emptyZero{}))
		} else {
			args = append(args, p.operation(0))
		}
	}
	p.expect(")")
	f, known := functions[name]
	if !known {
		panic(unsure("it uses %.40s", name))
	} else if len(args) < f.least || len(args) > f.most {
		panic(unsure("it gives %s %d arguments", name, len(args)))
	}
	return func(s scope) any { return f.call(s, args) }
}
