package fieldagent

import (
	"crypto/sha256"
	"testing"

	"example.org/entente/internal/testkit/knownissue"
)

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
		for range refusalsKept + thinEvery {
			t.refuse(Refusal{Reason: "unknown field"})
		}
		return nil
	}))
	s := statusOf(t, a)
	knownissue.Shows(t, "old-refusals-leave-the-status", uint64(len(s.Refused)) < s.Refusals, "status lists %d of %d refusals", len(s.Refused), s.Refusals)
}

// Nothing then tells it from a folder that began in format 2, whose bare reports are a person's.
func TestAFolderOfFormat1WhosePacketIDsFormat2HasAllUsedAgain(t *testing.T) {
	f := newFeedOfFormat2(t, queuedAt+1+sha256.Size)
	f.live(status("a", "open", 1, false))
	must(t, f.Send(t.Context()))
	all := f.store.all()
	if len(all) < 1 || all[0].Witness != "a" {
		t.Fatalf("a folder of format 2 sent %+v", all)
	}
	knownissue.Shows(t, "pooled-claims-after-format-2", len(all) == 1, "the topic's report came with %d withdrawals of the bare source's", len(all)-1)
}
