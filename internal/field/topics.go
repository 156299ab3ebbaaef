package field

import (
	"fmt"
	"slices"
	"strings"
)

// checkTopics refuses filters that overlap. A broker may send a message once for
// each that it matches, and nothing tells those copies from a sensor's repeats.
func checkTopics(filters []string) error {
	for i, a := range filters {
		for _, b := range filters[:i] {
			if overlap(strings.Split(a, "/"), strings.Split(b, "/")) {
				return fmt.Errorf("the topics %q and %q overlap, so a message could be reported twice", b, a)
			}
		}
	}
	return nil
}

// overlap reports whether some topic matches both lists of levels.
func overlap(a, b []string) bool {
	switch {
	case len(a) > 0 && a[0] == "#", len(b) > 0 && b[0] == "#":
		return true
	case len(a) == 0 || len(b) == 0:
		return len(a) == len(b)
	default:
		return (a[0] == b[0] || a[0] == "+" || b[0] == "+") && overlap(a[1:], b[1:])
	}
}

// matches reports whether a topic falls under a filter.
func matches(filter, topic string) bool {
	if parts := strings.SplitN(filter, "/", 3); len(parts) == 3 && parts[0] == "$share" {
		filter = parts[2]
	}
	return overlap(strings.Split(filter, "/"), strings.Split(topic, "/"))
}

const topicsKey = "topics"

// noteTopics records filters that the broker's session is about to have, and
// returns the others that it may still have from earlier runs.
func (t *txn) noteTopics(filters []string) (former []string) {
	t.getJSON(metaTable, topicsKey, &former)
	former = slices.DeleteFunc(former, func(f string) bool { return slices.Contains(filters, f) })
	t.putJSON(metaTable, topicsKey, slices.Concat(filters, former))
	return former
}
