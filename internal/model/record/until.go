package record

import (
	"math"
	"strings"
	"time"
)

// An Until is the end that a report states for its value, in Unix seconds, or zero if it states none.
//
// It is stored as an item of the list in Cites, such as "until=2027-01-31T18:00:00Z". A new field
// would be unreadable to a partner on release 0.2.0, which would then give the closure no weight.
type Until uint32

const (
	untilOpens  = `"until=`
	untilLayout = "2006-01-02T15:04:05Z"
	untilSize   = len(untilOpens) + len(untilLayout) + 1
)

// UntilOf returns the second in which a time lies, or false if an Until cannot hold it.
func UntilOf(t time.Time) (Until, bool) {
	if s := t.Unix(); s > 0 && s <= math.MaxUint32 {
		return Until(s), true
	}
	return 0, false
}

// Time returns the end, or nil for none.
func (u Until) Time() *time.Time {
	if u == 0 {
		return nil
	}
	return new(time.Unix(int64(u), 0).UTC())
}

// Cite returns the item that states an end.
func (u Until) Cite() string { return untilOpens[1:] + u.Time().Format(untilLayout) }

// AddTo returns some citations, which are JSON, as a list that states this end and no other.
func (u Until) AddTo(cites string) string {
	stated, rest := CutUntil(strings.TrimSpace(cites))
	if u == 0 || stated == u {
		return cites
	}
	if strings.HasPrefix(rest, "[") {
		rest = strings.TrimSpace(strings.TrimSuffix(rest[1:], "]"))
	}
	if rest != "" {
		rest += ","
	}
	return "[" + rest + `"` + u.Cite() + `"]`
}

// Until returns the end that a report states. e may be nil.
func (e *Extra) Until() Until {
	if e == nil {
		return 0
	}
	return UntilIn(e.Cites)
}

// UntilIn returns the end that some stored citations state.
func UntilIn(cites string) Until {
	if len(cites) < untilSize {
		return 0
	}
	u, _ := findUntil(cites)
	return u
}

// CutUntil returns the end that some citations state, and the citations without it.
func CutUntil(cites string) (u Until, rest string) {
	u, at := findUntil(cites)
	if u == 0 {
		return 0, cites
	}
	before, after := cites[:at], cites[at+untilSize:]
	if others, more := strings.CutSuffix(before, ","); more {
		return u, others + after
	}
	if rest = before + strings.TrimPrefix(after, ","); rest == "[]" {
		return u, ""
	}
	return u, rest
}

func findUntil(cites string) (u Until, at int) {
	for ; ; at++ {
		next := strings.Index(cites[at:], untilOpens)
		if at += next; next < 0 || at+untilSize > len(cites) {
			return 0, 0
		}
		// Inside another item, a quote comes after a backslash.
		if end := at + untilSize - 1; at > 0 && (cites[at-1] == '[' || cites[at-1] == ',') && cites[end] == '"' {
			t, err := time.Parse(untilLayout, cites[at+len(untilOpens):end])
			if u, fits := UntilOf(t); err == nil && fits {
				return u, at
			}
		}
	}
}
