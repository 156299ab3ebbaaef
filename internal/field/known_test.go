package field

import (
	"bytes"
	"testing"

	"entente/internal/testkit/knownissue"
)

func TestDamageToAReportsOnlyCopy(t *testing.T) {
	store := newStore(t)
	dir := store.enrol(t)
	a := mustOpen(t, dir)
	must(t, accept(a, "bridge/1"))
	spoil(t, dir, databaseName, func(file []byte) []byte { return bytes.ReplaceAll(file, []byte("bridge/1"), []byte("bridge/?")) })
	must(t, a.Send(t.Context()))
	knownissue.Shows(t, "outbox-has-one-copy", len(store.all()) == 0, "%d of 1 accepted reports were saved, and %d are counted as lost", len(store.all()), statusOf(t, a).Lost)
}

// The clone of a running machine has the same boot, files and hardware, so here it is the same folder put back.
func TestACloneOfARunningMachine(t *testing.T) {
	store := newStore(t)
	d := store.device(t)
	restore := d.image()
	d.say("bridge/1", "closed").send()
	restore()
	d.say("road/1", "open").say("bridge/1", "open").send()
	all := store.all()
	closed, open := all[0], all[len(all)-1]
	knownissue.Shows(t, "running-clone-shares-a-witness", closed.Witness == open.Witness && closed.Boot == open.Boot && open.Seq > closed.Seq,
		"the original's closure is %s %d, and the clone's all-clear %s %d", closed.Boot, closed.Seq, open.Boot, open.Seq)
}

func TestABridgesReplayOfATopicsLastMessage(t *testing.T) {
	f := newFeed(t)
	f.live(status("a", "closed", 1, true))
	f.elapsed += restateAfter
	f.live(status("a", "closed", 2, true))
	must(t, f.Send(t.Context()))
	knownissue.Shows(t, "retained-message-is-restated", len(f.store.all()) > 1, "one message was saved as %d reports", len(f.store.all()))
}

// Nothing tells this from a bridge's replay, which must count once.
func TestASensorThatRetainsOnlyItsAllClears(t *testing.T) {
	f := newFeed(t)
	f.live(status("a", "open", 1, true), status("a", "closed", 2, false), status("a", "open", 3, true))
	must(t, f.Send(t.Context()))
	knownissue.Shows(t, "returning-all-clear-is-kept-aside", len(f.store.all()) == 2, "%d of 3 messages were sent", len(f.store.all()))
}

func TestMoreRefusalsThanAreKept(t *testing.T) {
	a := mustOpen(t, newStore(t).enrol(t))
	must(t, a.outbox.change(func(t *txn) error {
		for range refusalsKept + 1 {
			t.refuse(Refusal{Reason: "unknown field"})
		}
		return nil
	}))
	s := statusOf(t, a)
	knownissue.Shows(t, "old-refusals-leave-the-status", uint64(len(s.Refused)) < s.Refusals, "status lists %d of %d refusals", len(s.Refused), s.Refusals)
}

// Format 2 kept no sign that a folder had been of format 1, whose reports named no witness.
func TestAFolderThatFormat2HadUpgraded(t *testing.T) {
	f := newFeed(t)
	must(t, accept(f.Agent, "road/1"), f.Send(t.Context()))
	toFormat2(t, f.outbox)
	f.live(status("a", "open", 1, false))
	must(t, f.Send(t.Context()))
	all := f.store.all()
	if len(all) < 2 || all[1].Witness != "a" {
		t.Fatalf("a folder of format 2 sent %+v", all)
	}
	knownissue.Shows(t, "pooled-claims-after-format-2", len(all) == 2, "the topic's report came with %d withdrawals of the bare source's", len(all)-2)
}
