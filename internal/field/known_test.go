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
