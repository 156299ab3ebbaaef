package table

import (
	"regexp"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
)

// CRSOf returns the coordinate system that a JSON object names, as GeoJSON of 2008,
// JSON-FG or ArcGIS does, or "".
func CRSOf(object []byte) string {
	for _, v := range gjson.GetManyBytes(object,
		"crs.properties.name", "crs.properties.code", "crs.properties.href", "spatialReference.latestWkid", "spatialReference.wkid", "spatialReference.wkt", "crs",
	) {
		if v.String() != "" {
			return v.String()
		}
	}
	return ""
}

// The names by which services say that a list is one page of several, in lower case and with only their letters.
var (
	otherPage = regexp.MustCompile(`^((odata|hydra)?(has|is)?(next|prev|previous)(page)?(ur[il]|link|href|token|cursor|offset|recordsurl)?|` +
		`(has|is)?more(results|records|pages)?|exceededtransferlimit|(is)?truncated|continuation(token)?|offset|resultoffset|skip)$`)
	pageNumber = regexp.MustCompile(`^((current|last)?page(number)?|(total|num)?pages|pagecount)$`)
	rowCount   = regexp.MustCompile(`^((odata)?count|(hydra)?total(count|items|results|records|rows|features|elements|entries|size)?|numbermatched|numfound|nhits)$`)
)

// pageMark returns the member of a list's envelope that shows the list to be one page of several, or "".
func pageMark(envelope gjson.Result, rows int, depth int) (mark string) {
	const deepest = 3
	if depth > deepest || !envelope.IsObject() && !envelope.IsArray() {
		return ""
	}
	envelope.ForEach(func(key, v gjson.Result) bool {
		name := strings.Map(lowerLetter, key.Str)
		if name == "rel" { // a link, which names its relation in a value
			key, name = v, strings.Map(lowerLetter, v.Str)
		}
		if otherPage.MatchString(name) && isSet(v) || pageNumber.MatchString(name) && v.Float() > 1 || rowCount.MatchString(name) && v.Float() > float64(rows) {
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
	if v.IsObject() {
		v.ForEach(func(_, member gjson.Result) bool { set = isSet(member); return !set })
		return set
	}
	return v.Type == gjson.True || v.Num > 0 || v.Str != "" && v.Str != "0" && v.Str != "false"
}
