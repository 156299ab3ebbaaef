package table

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// The library reads the whole range of each look-up, so a column of them would cost the square of its length.
// A look-up of one cell's exact value is therefore given only the rows from the first that can match to the last.

// lookups match such a look-up: its key, the range that is searched, and any range beside that, which has the results.
var lookups = func() (all []*regexp.Regexp) {
	const area = `(?:(?:[\pL\pN_.]+|'[^'"]+')!)?[$A-Z\d]+:[$A-Z\d]+`
	parts := strings.NewReplacer("key", `(?P<key>\$?[A-Z]+\$?\d+)`, "searched", `(?P<searched>`+area+`)`, "beside", `(?P<beside>`+area+`)`, ",", ", ?")
	for _, shape := range []string{
		`COUNTIF\(searched,key\)`,
		`SUMIF\(searched,key,beside\)`,
		`VLOOKUP\(key,searched,\d+,(?:0|FALSE|FALSE\(\))\)`,
		`XLOOKUP\(key,searched,beside(?:,\d+|,"[^"]*")?\)`,
		`INDEX\(beside,MATCH\(key,searched,0\)\)`,
	} {
		all = append(all, regexp.MustCompile(`\b`+parts.Replace(shape)+`|`+quoted))
	}
	return all
}()

// narrowed returns a formula that gives the same result, and whose look-ups read less.
func (p *precedents) narrowed(sheet, text string) string {
	for _, shape := range lookups {
		text = shape.ReplaceAllStringFunc(text, func(call string) string { return p.narrowedCall(sheet, call, shape) })
	}
	return text
}

func (p *precedents) narrowedCall(sheet, call string, shape *regexp.Regexp) string {
	parts := shape.FindStringSubmatch(call)
	cell, err := addressOf(strings.ReplaceAll(parts[shape.SubexpIndex("key")], "$", ""))
	if err != nil { // it is a text in quotes
		return call
	}
	searched, err := p.resolve(sheet, parts[shape.SubexpIndex("searched")])
	key, plain := p.keyAt(sheet, cell)
	if err != nil || !plain || strings.ContainsAny(key, "*?~<>=") || searched.first.column != searched.last.column && !strings.HasPrefix(call, "VLOOKUP") {
		return call
	}
	keys := p.keysOf(searched.sheet, searched.first.column)
	from, _ := slices.BinarySearch(keys[key], searched.first.row)
	to, _ := slices.BinarySearch(keys[key], searched.last.row+1)
	switch _, isText := strconv.ParseFloat(key, 64); {
	case keys == nil:
		return call
	case key == "": // a blank is found, but not counted
		to = min(to, from+1)
	case isText != nil && strings.HasPrefix(call, "COUNTIF"):
		return strconv.Itoa(to - from)
	}
	first, last := around(searched.span, keys[key][from:to])
	places := shape.FindStringSubmatchIndex(call)
	narrow := call
	for i := len(parts) - 1; i > 0; i-- {
		if i == shape.SubexpIndex("key") {
			continue
		}
		r, err := p.resolve(sheet, parts[i])
		shift := r.first.row - searched.first.row
		if err != nil || r.last.row != searched.last.row+shift {
			return call
		}
		cells := places[2*i] + strings.LastIndex(parts[i], "!") + 1
		narrow = fmt.Sprint(narrow[:cells], address{first + shift, r.first.column}, ":", address{last + shift, r.last.column}, narrow[places[2*i+1]:])
	}
	return narrow
}

// around returns the first and last of a range's rows that a look-up needs. They are two at least, since
// the library's INDEX of a single row gives its cell though MATCH fails.
func around(r span, matches []int) (first, last int) {
	if len(matches) == 0 {
		matches = []int{r.first.row}
	}
	first = max(r.first.row, matches[0]-1)
	return first, min(r.last.row, max(first+1, matches[len(matches)-1]))
}

// keysOf returns the rows of each key in a column, or nil if the column has a formula.
func (p *precedents) keysOf(sheet string, column int) map[string][]int {
	blank := min(p.sheets[strings.ToLower(sheet)].last.row+1, excelize.TotalRows)
	whole := reference{sheet, span{address{1, column}, address{blank, column}}}
	keys, known := p.keys[whole]
	if !known && p.read(whole.last.row) == nil {
		keys = map[string][]int{}
		for row := 1; row <= whole.last.row && keys != nil; row++ {
			if key, plain := p.keyAt(sheet, address{row, column}); plain {
				keys[key] = append(keys[key], row)
			} else {
				keys = nil
			}
		}
		p.keys[whole] = keys
	}
	return keys
}

// keyAt returns a text that is the same for any two cells that a look-up takes for equal, unless the cell has a formula.
func (p *precedents) keyAt(sheet string, at address) (key string, plain bool) {
	if text, err := p.formulaAt(sheet, at); text != "" || err != nil {
		return "", false
	}
	value, err := p.book.GetCellValue(sheet, at.String(), raw)
	if p.sheets[strings.ToLower(sheet)].arrays || value == "0" || value == "1" { // it may be a stored result, or true or false
		value, err = workOut(p.book, sheet, at)
	}
	if n, bad := strconv.ParseFloat(value, 64); bad == nil {
		value = strconv.FormatFloat(n, 'g', -1, 64)
	}
	return strings.ToLower(strings.ToUpper(value)), err == nil
}
