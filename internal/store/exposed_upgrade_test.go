package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

// Before reports could be recalled, a note had only the kind of the thing whose report cited the original.
func TestANoteFromBeforeRecallsStillRaisesItsAlarm(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		w.cut(home, partner, memnet.Reset)
		home.save(record.Record{
			Thing: store.Beside("road/1", store.PrivatePrefix+"early/"), Attribute: "early 1", HomeOnly: true, ObservedAt: record.NoReading,
			Value:  record.TextValue(string(wire.MustMarshal([]any{"road", "scout", "b", 1, time.Now().Unix() / 60}))),
			Teller: record.Intern(home.name, "desk", "b", "Roads", "crew"),
		})
		time.Sleep(25 * time.Second)
		w.must(home.raised("secret_exposed", false)())
		_, err := home.sender(w, "scout")("b", client.Observation{Seq: 1, Thing: "substation/4", Attribute: "status", Value: client.Text("down"), HomeOnly: true})
		w.must(err)
		w.await(30*time.Second, home.raised("secret_exposed", true))
		home.share("road", "nobody")
		w.await(30*time.Second, home.raised("secret_exposed", false))
	})
}
