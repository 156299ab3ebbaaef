package client

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestWhatNamesAReportPassesNoneThatMayBeHomeOnly(t *testing.T) {
	entry := func(thing string, o Observation) *Entry {
		o.Thing, o.Attribute, o.Seq = thing, "status", 7
		return &Entry{Boot: "b", Observation: o}
	}
	marked, plain, telling := Observation{HomeOnly: true}, Observation{}, Observation{Bulletin: "urn:bulletin:17"}
	citing, mentioning := Observation{Cites: json.RawMessage(`{"network":"n","source":"s","boot":"b","seq":7}`)}, Observation{Note: "see " + strings.Repeat("a", 32)}
	for i, c := range []struct {
		left, next Observation
		waits      bool
	}{
		{marked, citing, true}, {marked, telling, false}, {Observation{HomeOnly: true, Bulletin: telling.Bulletin}, telling, true}, {telling, citing, true},
		{Observation{HomeOnly: true, Bulletin: "urn:bulletin:18"}, telling, false}, {mentioning, citing, true},
		{marked, Observation{Repeats: &Reference{Boot: "b", Seq: 7}}, true}, {marked, Observation{Repeats: &Reference{Boot: "b", Seq: 6}}, false},
		{marked, plain, false}, {plain, citing, false}, {telling, telling, false},
	} {
		var l lane
		if l.leave(entry("dam/3", c.left)); l.mustFollow(entry("road/7", c.next)) != c.waits {
			t.Errorf("case %d: want it to wait: %t", i, c.waits)
		}
	}
}
