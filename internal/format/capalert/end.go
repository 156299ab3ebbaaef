package capalert

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// vtec matches the US National Weather Service's code of an event that goes on, and takes its end. Zeros mean that it lasts until further notice.
var vtec = regexp.MustCompile(`/O\.(?:NEW|CON|EXT|EXA|EXB|COR)\.[^/]*-(\d{6}T\d{4})Z/`)

// endsOf returns when the last of a message's texts expires, and when the last of its events ends, which some senders put later.
// An end that cannot be read, or that is before its beginning, is none, and is no reason to lose the warning.
func endsOf(infos []info, sent time.Time) (due, end time.Time, wrong error) {
	undue, endless := false, false
	for _, i := range infos {
		expires, err := timeOf("expires", i.Expires)
		last, open := i.eventEnd()
		undue, due = undue || err != nil || expires.Before(sent), later(due, expires)
		if open || strings.TrimSpace(i.Expires) == "" && last.IsZero() {
			endless = true
			continue
		} else if strings.TrimSpace(i.Expires) == "" {
			err = nil
		}
		last = later(last, expires)
		if onset, none := timeOf("onset", i.Onset); err == nil && (last.Before(sent) || none == nil && last.Before(onset)) {
			err = fmt.Errorf("its end, %s, is before its sending or its onset", last.Format(time.RFC3339))
		}
		end, wrong = later(end, last), cmp.Or(wrong, err)
	}
	if undue {
		due = time.Time{}
	}
	if endless || wrong != nil {
		end = time.Time{}
	}
	return due, end, wrong
}

// eventEnd returns the last end that a part's parameters give to its event, and whether any is open or cannot be read.
func (i *info) eventEnd() (last time.Time, open bool) {
	take := func(t time.Time, err error) { last, open = later(last, t), open || err != nil }
	for _, p := range i.Parameters {
		switch word(p.Name) {
		case "eventendingtime":
			if strings.TrimSpace(p.Value) != "" {
				take(timeOf(p.Name, p.Value))
			}
		case "vtec":
			for _, code := range vtec.FindAllStringSubmatch(p.Value, -1) {
				take(time.Parse("20060102T1504", "20"+code[1]))
			}
		}
	}
	return last, open
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
