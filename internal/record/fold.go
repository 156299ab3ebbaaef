package record

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Fold returns what is left of a text without its spelling: capitals, Unicode
// form and width, characters that do not print, and spaces at its ends or in runs.
// Two texts that fold alike are one word to a person. It allocates nothing for
// plain lower-case ASCII.
func Fold(s string) string {
	if isFolded(s) {
		return s
	}
	// Each of the two steps can undo the other; see D146 in the Unicode Standard, section 3.13.
	s = norm.NFKC.String(cases.Fold().String(norm.NFKC.String(strings.Map(dropUnseen, s))))
	return strings.Join(strings.Fields(s), " ")
}

func isFolded(s string) bool {
	before := byte(' ')
	for i := range len(s) {
		c := s[i]
		if c < ' ' || c >= utf8.RuneSelf-1 || 'A' <= c && c <= 'Z' || c == ' ' && before == ' ' {
			return false
		}
		before = c
	}
	return before != ' '
}

// Unseen reports whether r is a space, or leaves no mark on a page.
func Unseen(r rune) bool {
	return unicode.IsSpace(r) || unicode.In(r, unicode.Cc, unicode.Cf, unicode.Variation_Selector)
}

func dropUnseen(r rune) rune {
	if Unseen(r) && !unicode.IsSpace(r) {
		return -1
	}
	return r
}

// Folded returns the value that a text spells: a number, true or false, or else
// the text folded. Any other value is returned as it is.
func (v Value) Folded() Value {
	if v.Kind != Text {
		return v
	}
	s := Fold(v.Text)
	if s == "true" || s == "false" {
		return BoolValue(s == "true")
	}
	if number, ok := ReadNumber(s); ok {
		return number
	}
	return TextValue(s)
}

// ReadNumber reads a number as people write one. Beyond JSON it allows a plus sign, a
// typeset minus, leading zeros, and a point at either end. A comma is never read: it
// marks decimals in some countries and thousands in others.
func ReadNumber(s string) (Value, bool) {
	sign := ""
	for _, mark := range [...]string{"-", "−", "+"} {
		if rest, ok := strings.CutPrefix(s, mark); ok {
			if s = rest; mark != "+" {
				sign = "-"
			}
			break
		}
	}
	if digits := strings.TrimPrefix(s, "."); digits == "" || !isDigit(digits[0]) {
		return Value{}, false
	}
	if s = strings.TrimLeft(s, "0"); s == "" || !isDigit(s[0]) {
		s = "0" + s
	}
	if strings.IndexByte(s, '.') == len(s)-1 {
		s = s[:len(s)-1]
	}
	v, err := ParseNumber(sign + s)
	return v, err == nil
}
