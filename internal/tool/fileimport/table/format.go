package table

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
	"github.com/xuri/nfp"
)

// What a number format shows a number as.
type showing int

const (
	asNumber showing = iota
	asDate
	asOther // a percentage or a time of day, so what is held is not the number that is seen
)

// A format is a style's number format. A built-in one has one section, mostly with no code.
type format []section

// A section is the part of a format that shows some of the numbers.
type section struct {
	code     string // without its condition
	shows    showing
	operator string // of its condition, if it has one
	operand  float64
}

var (
	// sectionEnd matches the semicolon that ends a section, and whatever may hide one.
	sectionEnd = regexp.MustCompile(`"[^"]*"|[\\_*].|\[[^\]]*\]|;`)
	condition  = regexp.MustCompile(`^((?:\[\w+\])*)\[(<=|>=|<>|[<>=])\s*([-+.\dEe]+)\s*\]`)
)

// builtIn knows the built-in formats by the numbers that excelize.NewStyle lists.
func builtIn(n int) format {
	switch {
	case 14 <= n && n <= 17 || n == 22 || 27 <= n && n <= 31 || n == 36 || 50 <= n && n <= 58 || 71 <= n && n <= 74 || n == 77 || n == 81:
		return format{{shows: asDate}}
	case n == 9 || n == 10 || 18 <= n && n <= 21 || 45 <= n && n <= 47:
		return format{{shows: asOther}}
	case n == 67 || n == 68: // the library shows these, and the next, as plain numbers
		return formatOf("0.00%")
	case 32 <= n && n <= 35 || 75 <= n && n <= 80:
		return formatOf("h:mm:ss")
	}
	return format{{}}
}

func formatOf(code string) (f format) {
	start := 0
	for _, at := range sectionEnd.FindAllStringIndex(code, -1) {
		if code[at[0]] == ';' {
			f, start = append(f, sectionOf(code[start:at[0]])), at[1]
		}
	}
	return append(f, sectionOf(code[start:]))
}

func sectionOf(code string) section {
	s := section{code: code}
	if m := condition.FindStringSubmatch(code); m != nil {
		s.code, s.operator = m[1]+code[len(m[0]):], m[2]
		s.operand, _ = strconv.ParseFloat(m[3], 64) // a spreadsheet saves no other condition
	}
	parser := nfp.NumberFormatParser()
	for _, parsed := range parser.Parse(s.code) {
		for _, token := range parsed.Items {
			switch kind := token.TType; {
			case kind == nfp.TokenTypeDateTimes && strings.ContainsAny(token.TValue, "dDyY"):
				s.shows = asDate
			case kind == nfp.TokenTypeDateTimes || kind == nfp.TokenTypeElapsedDateTimes || kind == nfp.TokenTypePercent:
				s.shows = cmp.Or(s.shows, asOther)
			}
		}
	}
	return s
}

// section returns the section that shows a number, and whether the library's text is by that one. The library
// ignores conditions, and the section for zero.
func (f format) section(n float64) (s section, asLibrary bool, err error) {
	f = f[:min(len(f), 3)] // a fourth is for text, as is a last one with @
	if len(f) > 1 && strings.Contains(f[len(f)-1].code, "@") {
		f = f[:len(f)-1]
	}
	if !slices.ContainsFunc(f, func(s section) bool { return s.operator != "" }) {
		switch {
		case n == 0 && len(f) == 3:
			return f[2], false, nil
		case n < 0 && len(f) > 1:
			return f[1], true, nil
		}
		return f[0], true, nil
	}
	for i, s := range f {
		if len(f) == 3 && i < 2 && s.operator == "" { // it keeps its usual meaning
			s.operator = []string{">", "<"}[i]
		}
		if s.operator == "" || strings.Contains(s.operator, []string{"<", "=", ">"}[1+cmp.Compare(n, s.operand)]) {
			return s, false, nil
		}
	}
	return s, false, fmt.Errorf("its number format has no section that shows %v: give the cell the General format", n)
}

// A formatter has the library show numbers by one section, in a workbook of its own.
type formatter struct {
	book   *excelize.File
	styles map[string]int // by code
}

func (f *formatter) show(n float64, code string) (_ string, err error) {
	if code == "" {
		return "", nil
	}
	if f.book == nil {
		f.book, f.styles = excelize.NewFile(), map[string]int{}
	}
	style, known := f.styles[code]
	if !known {
		if style, err = f.book.NewStyle(&excelize.Style{CustomNumFmt: &code}); err != nil {
			return "", err
		}
		f.styles[code] = style
	}
	const sheet, cell = "Sheet1", "A1"
	if err := cmp.Or(f.book.SetCellFloat(sheet, cell, n, -1, 64), f.book.SetCellStyle(sheet, cell, cell, style)); err != nil {
		return "", err
	}
	return f.book.GetCellValue(sheet, cell)
}
