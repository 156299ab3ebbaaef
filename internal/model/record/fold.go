package record

import (
	"cmp"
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
	if plain, capitals := scanASCII(s); !plain {
		return foldUnicode(s)
	} else if capitals {
		return strings.ToLower(s)
	}
	return s
}

func foldUnicode(s string) string {
	// Each of the two steps can undo the other; see D146 in the Unicode Standard, section 3.13.
	s = norm.NFKC.String(cases.Fold().String(norm.NFKC.String(strings.Map(dropUnseen, s))))
	return strings.Join(strings.Fields(s), " ")
}

// FoldName is Fold for an id or an attribute. It also joins what Unicode's folding keeps apart, though only the capitals
// differ: Turkish has two letters i, and Greek capitals drop their accents. And it drops the last characters that do not print.
func FoldName(s string) string {
	for s = Fold(s); utf8.RuneCountInString(s) < len(s); {
		plainer := anyCase.Replace(strings.Map(dropIgnorable, s))
		if plainer == s {
			break
		}
		s = Fold(plainer) // marks may now compose
	}
	return s
}

var anyCase = strings.NewReplacer("ı", "i", "i\u0307", "i",
	"ά", "α", "έ", "ε", "ή", "η", "ί", "ι", "ό", "ο", "ύ", "υ", "ώ", "ω", "ϊ", "ι", "ϋ", "υ", "ΐ", "ι", "ΰ", "υ")

func dropIgnorable(r rune) rune {
	if unicode.Is(unicode.Other_Default_Ignorable_Code_Point, r) {
		return -1
	}
	return r
}

// FoldKind returns a kind as a sharing rule spells it. Signed rules hold that form, so it must never change.
func FoldKind(kind string) string { return typeset.Replace(Fold(kind)) }

// FoldThing is FoldName for the name of a thing, which also loses any space beside its kind's slash,
// the dashes and apostrophes that phones and word processors put in for plain ones, and the
// zeros that a spreadsheet would take from an id that is a number.
func FoldThing(name string) string {
	plain, capitals := scanASCII(name)
	if !plain {
		plain, capitals = scanInert(name)
	}
	if !plain {
		if kind, id, has := strings.Cut(name, "/"); has {
			name = FoldName(FoldKind(kind)) + "/" + foldID(id)
		} else {
			name = FoldName(FoldKind(name))
		}
	} else if capitals {
		name = strings.ToLower(name)
	}
	kind, id, _ := strings.Cut(name, "/")
	bare := strings.TrimPrefix(id, " ")
	if len(bare) > 1 && bare[0] == '0' && strings.Trim(bare, "0123456789") == "" {
		bare = cmp.Or(strings.TrimLeft(bare, "0"), "0")
	}
	if len(bare) < len(id) || strings.HasSuffix(kind, " ") {
		return strings.TrimSuffix(kind, " ") + "/" + bare
	}
	return name
}

func foldID(id string) string {
	return longDashes.Replace(typeset.Replace(FoldName(strings.ReplaceAll(id, "\u00b4", "'"))))
}

var longDashes = strings.NewReplacer("\u2015", "-", "\u30fc", "-")

// IsOdd reports whether the name of a thing differs from its folded form.
func IsOdd(thing string) bool {
	return strings.ContainsFunc(thing, isCapital) || thing != FoldThing(thing)
}

var typeset = strings.NewReplacer("\u2010", "-", "\u2012", "-", "\u2013", "-", "\u2014", "-", "\u2212", "-", "\u2018", "'", "\u2019", "'", "\u02bc", "'")

// scanASCII reports whether a text is printable ASCII with single spaces between its words, as nearly every name is.
func scanASCII(s string) (plain, capitals bool) {
	before := byte(' ')
	for i := range len(s) {
		c := s[i]
		if c-'!' > '~'-'!' && (c != ' ' || before == ' ') {
			return false, false
		}
		before, capitals = c, capitals || c-'A' <= 'Z'-'A'
	}
	return before != ' ' || s == "", capitals
}

func dropUnseen(r rune) rune {
	if !unicode.IsSpace(r) && unicode.In(r, unicode.Cc, unicode.Cf, unicode.Variation_Selector) {
		return -1
	}
	return r
}

// Tidy returns a name without the differences that nobody can see: it is in Unicode's
// composed form, and has no spaces or format characters at its ends. Unlike Fold it
// never joins two names that look different.
func Tidy(s string) string {
	if plain, _ := scanASCII(s); plain {
		return s
	} else if plain, _ = scanInert(s); plain {
		return s
	}
	return norm.NFC.String(strings.TrimFunc(s, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }))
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
