package fieldagent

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
			if overlap(levelsOf(a), levelsOf(b)) {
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

const sharePrefix = "$share/"

// levelsOf leaves out the group of a shared subscription.
func levelsOf(filter string) []string {
	levels := strings.Split(filter, "/")
	if len(levels) > 2 && strings.HasPrefix(filter, sharePrefix) {
		return levels[2:]
	}
	return levels
}

// matches reports whether a topic falls under a filter.
func matches(filter, topic string) bool { return overlap(levelsOf(filter), strings.Split(topic, "/")) }

const (
	topicsKey   = "topics"
	homeOnlyKey = "home only"
)

// noteTopics records filters that the broker's session is about to have, and
// returns the others that it may still have from earlier runs.
func (t *txn) noteTopics(filters []string) (former []string) { return t.widen(topicsKey, filters) }

// noteHomeOnly records the filters that have home-only mappings, and returns the others that had since the broker's queue was last empty.
func (t *txn) noteHomeOnly(filters []string) (former []string) { return t.widen(homeOnlyKey, filters) }

func (t *txn) widen(key string, filters []string) (former []string) {
	var was []string
	t.getJSON(metaTable, key, &was)
	former = slices.DeleteFunc(slices.Clone(was), func(f string) bool { return slices.Contains(filters, f) })
	if now := slices.Concat(filters, former); !slices.Equal(now, was) {
		t.putJSON(metaTable, key, now)
	}
	return former
}
