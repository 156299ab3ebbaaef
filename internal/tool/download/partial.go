package download

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// headerLink matches one link of a Link header, and relation the kinds of that.
	headerLink = regexp.MustCompile(`<([^>]*)>([^<]*)`)
	relation   = regexp.MustCompile(`(?i);\s*rel\s*=\s*(?:"([^"]*)"|([^\s;,]+))`)
	limitName  = regexp.MustCompile(`(?i)^[$_]?(limit|top|count|rows|size|first|take|max_?(features|results|records|items)?|per[_-]?page|page[_-]?(size|\[(size|limit)\])|resultrecordcount)$`)
	totalName  = regexp.MustCompile(`(?i)^x-(wp-)?total(-?(count|records|results))?$`)
)

// notePage takes in what an address and its answer's headers say of other rows.
func (l *List) notePage(address *url.URL, h http.Header) {
	for _, link := range headerLink.FindAllStringSubmatch(strings.Join(h.Values("Link"), ","), -1) {
		if rel := relation.FindStringSubmatch(link[2]); rel != nil {
			kinds := strings.Fields(strings.ToLower(rel[1] + rel[2]))
			if slices.Contains(kinds, "next") {
				l.Next = link[1]
			}
			if slices.ContainsFunc(kinds, func(kind string) bool { return kind == "next" || kind == "prev" || kind == "previous" }) {
				l.partial = "its Link header names another page"
			}
		}
	}
	for name, values := range address.Query() {
		if n, err := strconv.Atoi(values[0]); err == nil && n > 0 && limitName.MatchString(name) {
			l.limits = append(l.limits, n)
		}
	}
	for name, values := range h {
		if _, of, ranged := strings.Cut(values[0], "/"); ranged && name == "Content-Range" {
			l.total, _ = strconv.Atoi(of) // it may be unknown
		} else if totalName.MatchString(name) {
			l.total, _ = strconv.Atoi(values[0])
		}
	}
}

// Lacks returns what shows that the publisher has more than the list's rows, or "".
func (l *List) Lacks(rows int) string {
	switch {
	case l.partial != "":
		return l.partial
	case l.total > rows:
		return fmt.Sprintf("its headers count %d rows, and it has %d", l.total, rows)
	case l.counted || l.total > 0:
	case slices.Contains(l.limits, rows):
		return fmt.Sprintf("it has %d rows, which is the most that its address asks for", rows)
	case rows > 0 && rows%1000 == 0:
		return fmt.Sprintf("it has exactly %d rows, where many servers stop", rows)
	}
	return ""
}

// MayBeCapped reports whether the list has as many rows as some servers stop at, and nothing says that there are no more.
// A whole list may well have so many, as of a state's counties.
func (l *List) MayBeCapped(rows int) bool {
	return !l.counted && l.total == 0 && slices.Contains([]int{100, 200, 250, 500}, rows)
}
