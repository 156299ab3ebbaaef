package record

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

// An Edition is an outside body's own numbering of a bulletin, as a seq is a device's.
// A name has one if it ends, after its last :, / or @, in the time that the body
// states, and perhaps the number of a correction: urn:bulletin:fema:20220928T120000Z-2.
// It orders the bulletins of one series, and nothing else.
type Edition struct {
	Series     string // the name up to and including its last :, / or @
	Stated     int64  // in Unix microseconds
	Correction uint32
}

const editionLayout = "20060102T150405.999999Z"

// EditionOf returns the edition in a bulletin's name, if it has one.
func EditionOf(bulletin string) (Edition, bool) {
	cut := len(SeriesOf(bulletin))
	stated, number, corrected := strings.Cut(bulletin[cut:], "-")
	if !strings.HasSuffix(stated, "Z") {
		return Edition{}, false
	}
	var correction uint64
	t, err := time.Parse(editionLayout, stated)
	if err == nil && corrected {
		correction, err = strconv.ParseUint(number, 10, 32)
	}
	if err != nil {
		return Edition{}, false
	}
	return Edition{bulletin[:cut], t.UnixMicro(), uint32(correction)}, true
}

// Name returns the name of the edition's bulletin.
func (e Edition) Name() string {
	name := e.Series + time.UnixMicro(e.Stated).UTC().Format(editionLayout)
	if e.Correction > 0 {
		name += "-" + strconv.FormatUint(uint64(e.Correction), 10)
	}
	return name
}

// Revises reports whether e is a later edition of the same series as old.
func (e Edition) Revises(old Edition) bool {
	return e.Series == old.Series && e.Compare(old) > 0
}

// Compare orders editions by their times and corrections, whatever their series.
func (e Edition) Compare(other Edition) int {
	return cmp.Or(cmp.Compare(e.Stated, other.Stated), cmp.Compare(e.Correction, other.Correction))
}

// SerialOf returns the whole number in which a bulletin's name ends, if it does, and the text before that.
// A date just before the number is part of it, so that nws:2027-0103-1 follows nws:2027-0102-9.
// It suggests an order and proves none, since a body may begin its numbering again.
func SerialOf(bulletin string) (series string, number uint64, ok bool) {
	series = withoutLast(bulletin, isDigit)
	if series == bulletin {
		return "", 0, false
	}
	number, err := strconv.ParseUint(bulletin[len(series):], 10, 64)
	const perDay = 1e11
	if before, date := cutDate(series); date > 0 && number < perDay {
		series, number = before, date*perDay+number
	}
	return series, number, err == nil
}

// cutDate takes from the end of a series a year of this century, with or without two digits each of month and day.
// It returns that as YYYYMMDD, or 0.
func cutDate(series string) (before string, date uint64) {
	tail := series[len(withoutLast(series, func(c byte) bool { return isDigit(c) || c == '-' || c == '.' || c == '/' || c == '_' })):]
	for tail != "" && !isDigit(tail[0]) {
		tail = tail[1:]
	}
	n := 0
	for _, c := range []byte(tail) {
		if isDigit(c) {
			date, n = 10*date+uint64(c-'0'), n+1
		}
	}
	if !strings.HasPrefix(tail, "20") || n != 4 && n != 8 {
		return series, 0
	} else if n == 4 {
		date *= 10_000
	}
	return series[:len(series)-len(tail)], date
}

// SeriesOf returns a bulletin's name up to and including its last :, / or @.
func SeriesOf(bulletin string) string {
	return withoutLast(bulletin, func(c byte) bool { return c != ':' && c != '/' && c != '@' })
}

// withoutLast is strings.TrimRight, which makes its set of bytes anew for each call.
func withoutLast(s string, drop func(byte) bool) string {
	for s != "" && drop(s[len(s)-1]) {
		s = s[:len(s)-1]
	}
	return s
}
