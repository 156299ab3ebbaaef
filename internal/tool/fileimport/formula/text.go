package formula

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"
)

func letters(v any) []rune {
	if strings.ContainsFunc(text(v), func(r rune) bool { return r > 0xffff }) {
		panic(unsure("spreadsheets differ on the length of %.40q", v))
	}
	return []rune(text(v))
}

func middle(all []rune, from, n int) string {
	if from < 0 || n < 0 {
		panic(badValue)
	}
	return string(all[min(from, len(all)):min(from+n, len(all))])
}

func casing(change func(string) string) func([]any) any {
	return func(v []any) any {
		if strings.ContainsAny(text(v[0]), "ßİıΣ") {
			panic(unsure("spreadsheets differ on the other case of %.40q", v[0]))
		}
		return change(text(v[0]))
	}
}

func trim(v []any) any {
	return strings.Join(strings.FieldsFunc(text(v[0]), func(r rune) bool { return r == ' ' }), " ")
}

func substitute(v []any) any {
	within, old, with := text(v[0]), text(v[1]), text(v[2])
	if old == "" {
		return within
	}
	checkLength(len(within) + strings.Count(within, old)*len(with))
	return strings.ReplaceAll(within, old, with)
}

func concat(_ scope, args []any) any {
	var all []any
	for _, arg := range args {
		all = append(all, gridOf(arg).values()...)
	}
	return join(all)
}

var word = regexp.MustCompile(`\pL+`)

func proper(s string) string {
	return word.ReplaceAllStringFunc(s, func(w string) string {
		_, first := utf8.DecodeRuneInString(w)
		return strings.ToUpper(w[:first]) + strings.ToLower(w[first:])
	})
}

func character(v []any) any {
	code := whole(v[0])
	if code < 1 || code >= utf8.RuneSelf {
		panic(unsure("spreadsheets differ on CHAR(%d)", code))
	}
	return string(rune(code))
}

// label is what a HYPERLINK shows.
func label(v []any) any {
	if !is[string](v[0]) || !is[string](v[len(v)-1]) {
		panic(unsure("spreadsheets differ on a HYPERLINK of what is no text"))
	}
	return v[len(v)-1]
}

// formatted is TEXT, for a few formats that have no names, and no separators that depend on the spreadsheet's language.
func (b *Book) formatted(v []any) any {
	if is[Fault](v[0]) || is[Fault](v[1]) {
		return anyFault
	}
	switch format := text(v[1]); {
	case format == "" || !isNumber(v[0]) || number(v[0]) < 0:
	case strings.Trim(format, "0") == "":
		return fmt.Sprintf("%0*s", len(format), text(math.Round(number(v[0]))))
	case format == "0%":
		percent := finite(number(v[0]) * 100)
		if math.Round(percent) != math.Round(shown(percent)) {
			panic(unsure("spreadsheets round %v%% differently", shown(percent)))
		}
		return text(math.Round(percent)) + "%"
	case fold(format) == "yyyy-mm-dd":
		return modern(b.DayZero.AddDate(0, 0, whole(v[0]))).Format(time.DateOnly)
	}
	panic(unsure("it uses TEXT for more than leading zeros, 0%% or yyyy-mm-dd"))
}

// finding is FIND or, if loosely, SEARCH.
func finding(loosely bool) func([]any) any {
	return func(v []any) any {
		sought, skipped := text(v[0]), whole(v[2])-1
		within := middle(letters(v[1]), skipped, longestText)
		if sought == "" {
			panic(unsure("spreadsheets differ on where an empty text is found"))
		} else if loosely {
			sought, within = fold(sought), fold(within)
		}
		at := strings.Index(within, sought)
		if loosely && hasWildcards(sought) {
			at = append(wildcards("", sought, "").FindStringIndex(within), none)[0]
		}
		if at == none {
			return badValue
		}
		return float64(skipped + utf8.RuneCountInString(within[:at]) + 1)
	}
}

func hasWildcards(s string) bool { return strings.ContainsAny(s, "*?~") }

var wildcard = regexp.MustCompile(`(?s)~[*?~]|.`)

// wildcards returns the expression that a text with * and ? stands for, between two others.
func wildcards(before, pattern, after string) *regexp.Regexp {
	const longest = 255 // as in Excel
	if len(pattern) > longest {
		panic(unsure("it seeks too long a text"))
	}
	return regexp.MustCompile("(?s)" + before + wildcard.ReplaceAllStringFunc(strings.ToValidUTF8(pattern, "?"), func(part string) string {
		switch part {
		case "*":
			return ".*"
		case "?":
			return "."
		case "~":
			panic(unsure("spreadsheets differ on the ~ in %.40q", pattern))
		}
		return regexp.QuoteMeta(strings.TrimPrefix(part, "~"))
	}) + after)
}
