package field

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/bbolt"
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

// noteTopics records filters that the broker's session is about to have, and
// returns the others that it may still have from earlier runs.
func (a *Agent) noteTopics(filters []string) (former []string, err error) {
	err = a.outbox.update(func(tx *bbolt.Tx) error {
		if err := getMeta(tx, "topics", &former); err != nil {
			return err
		}
		former = slices.DeleteFunc(former, func(f string) bool { return slices.Contains(filters, f) })
		return putMeta(tx, "topics", slices.Concat(filters, former))
	})
	return former, err
}

// keepTopics records that the broker's session has only these filters.
func (a *Agent) keepTopics(filters []string) error {
	return a.outbox.update(func(tx *bbolt.Tx) error { return putMeta(tx, "topics", filters) })
}
