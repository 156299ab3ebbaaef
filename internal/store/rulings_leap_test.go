package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
)

func TestARulingJustAfterTimeHasLeaptIsNotOverdue(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.save(n.report("crew", 3, "road/1", "closed"))
		chief, seen := n.officer(), n.fact("road/1").InputsDigest
		w.leapt.Add(int64(30 * 24 * time.Hour))
		_, err := chief.Rule(w.Context(), client.Decision{Thing: "road/1", Attribute: "status", Value: new(client.Text("open")), Reason: "rebuilt", Seen: seen})
		if w.must(err); !n.fact("road/1").Clear {
			w.Error(n.fact("road/1").Sentence)
		}
	})
}
