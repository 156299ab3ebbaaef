package table

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
)

// What services call the members that show a list to be one page of several, in lower case and with only their
// letters. No list of whole names is complete, and a doubt costs less than rows that are taken to have gone.
var (
	otherPage  = regexp.MustCompile(`next|prev(ious|page|link|url|cursor|token|$)|more|cursor|continu|resumption|scroll|pagetoken|truncat|partial|incomplete|exceed|remaining|offset|lastevaluated|timedout|^(skip|after|bookmark)$`)
	lastPage   = regexp.MustCompile(`^(is)?(last(page)?|done|complete|finished|endofrecords)$`)
	pageNumber = regexp.MustCompile(`^((current|last)?page(number|num|no|index)?|pagecount|.*pages|start(index|record|row|position|at)?)$`)
	pageLength = regexp.MustCompile(`limit$|pagesize|perpage|^max(record|result|feature|row|item)`)
	rowCount   = regexp.MustCompile(`total|count([^yri]|$)|matche[ds]|found|hits|^(n|num|number)(of)?(records|results|rows|items|features)$`)
	// otherMatter matches names that have such a word, and are about something else.
	otherMatter = regexp.MustCompile(`update($|[^s])|refresh|poll($|[^s])|time|utc|zoneoffset|seconds|info$|customer|population|capacity|beds|bytes|account|quota|ratelimit`)
	// paging matches the words that are about pages, whatever stands beside them.
	paging = regexp.MustCompile(`page|cursor|token|link|more|truncat|incomplete|timedout`)

	// What they call the members that tell of a failure, and those that say how a call went.
	failure = regexp.MustCompile(`^(has|is)?(err|errors?|exceptions?|faults?|failed|failures?)(message|msg|code|text|description)?$`)
	success = regexp.MustCompile(`^(is)?(success(ful)?|succeeded|ok)$`)
	outcome = regexp.MustCompile(`^(status(code)?|code|state|result|remark)$`)
	// trouble matches the words of a failure or a cut, and noTrouble what stands in their place.
	trouble   = regexp.MustCompile(`(?i)\b(error[es]?|erreur|fehler|fatal|traceback|fail(ed|ure)?|aborted|truncated|timed? ?out|limit .*reached)\b|exception\b`)
	noTrouble = regexp.MustCompile(`(?i)^(none|null|no?|no errors?|ok|success|0+|200)$`)
	rowsSaid  = regexp.MustCompile(`^\(?(\d+) (rows?|records?)\b`)
)

// showsFailure reports whether a member of a list's envelope shows that its publisher could not make all of it.
func showsFailure(name string, v gjson.Result) bool {
	switch {
	case failure.MatchString(name):
		return isSet(v) && !noTrouble.MatchString(v.String()) && !noTrouble.MatchString(v.Get("code").String())
	case success.MatchString(name):
		return v.Type == gjson.False || v.Str == "false"
	}
	return outcome.MatchString(name) && !noTrouble.MatchString(v.Str) && (trouble.MatchString(v.Str) || strings.HasSuffix(name, "code") && v.Int() >= 500 && v.Int() < 600)
}

// showsCut reports whether a remark after the last of so many rows shows that there are others.
func showsCut(remark string, rows int) bool {
	if said := rowsSaid.FindStringSubmatch(remark); said != nil {
		n, _ := strconv.Atoi(said[1]) // too large a number gives the largest
		return n > rows
	}
	return trouble.MatchString(remark)
}

// showsPage reports whether a member of a list's envelope shows that there are other rows.
func showsPage(name string, v gjson.Result, rows float64) bool {
	n := max(v.Float(), v.Get("value").Float())
	switch {
	case otherMatter.MatchString(name) && !paging.MatchString(name):
		return false
	case otherPage.MatchString(name) && isSet(v):
		return true
	case lastPage.MatchString(name) && v.Type == gjson.False:
		return true
	case pageNumber.MatchString(name):
		return n > 1 && n < 1e9 // a larger start is a time
	case pageLength.MatchString(name):
		return n > 0 && n == rows
	}
	return rowCount.MatchString(name) && n > rows
}

// pageMark returns the member of a list's envelope that shows the list to be one page of several or the rest of a failure, or "".
func pageMark(envelope gjson.Result, rows int, depth int) (mark string) {
	const deepest = 5
	if depth > deepest || !envelope.IsObject() && !envelope.IsArray() {
		return ""
	}
	envelope.ForEach(func(key, v gjson.Result) bool {
		name := strings.Map(lowerLetter, key.Str)
		if name == "rel" { // a link, which names its relation in a value
			key, name = v, strings.Map(lowerLetter, v.Str)
		}
		if showsPage(name, v, float64(rows)) || depth <= 1 && showsFailure(name, v) {
			mark = `"` + key.Str + `"`
		} else {
			mark = pageMark(v, rows, depth+1)
		}
		return mark == ""
	})
	return mark
}

func lowerLetter(r rune) rune {
	if !unicode.IsLetter(r) {
		return -1
	}
	return unicode.ToLower(r)
}

func isSet(v gjson.Result) (set bool) {
	if v.IsObject() || v.IsArray() {
		v.ForEach(func(_, member gjson.Result) bool { set = isSet(member); return !set })
		return set
	}
	return v.Type == gjson.True || v.Num > 0 || v.Str != "" && v.Str != "0" && v.Str != "false"
}
