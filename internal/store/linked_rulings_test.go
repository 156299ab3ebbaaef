package store_test

import (
	"testing"

	"example.org/entente/client"
)

func TestARulingOnARoadIsWithdrawnWhileItsSegmentIsRuledClosed(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.found("norvale", 1)
		w.boot()
		officer := a.officer()
		rule := func(thing, value string) error {
			d := client.Decision{Thing: thing, Attribute: "status", Withdrawn: value == "", Reason: "inspected", Seen: a.fact(thing).InputsDigest}
			if value != "" {
				d.Value = new(client.Text(value))
			}
			_, err := officer.Rule(w.Context(), d)
			return err
		}
		a.sayOf(officer, "part", "road/a-3", "road/a")
		a.save(a.report("crew", 3, "road/a", "restricted"), a.report("patrol", 3, "road/a-3", "closed"))
		w.must(rule("road/a-3", "closed"))
		if rule("road/a", "") == nil {
			t.Error("the ruling on the segment was taken for one on the road")
		}
		w.must(rule("road/a", "open"))
		w.must(rule("road/a", ""))
		w.must(rule("road/a-3", "open"))
		if road := a.fact("road/a"); road.Value != client.Text("restricted") {
			t.Error(road.Sentence)
		}
	})
}
