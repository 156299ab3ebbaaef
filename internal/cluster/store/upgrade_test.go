package store

import (
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

func TestNotesThatNameMapsByVersionKeepWhatWasCopied(t *testing.T) {
	before, now := &placement.Map{Version: 2}, &placement.Map{Version: 3}
	before.Identify()
	now.Identify()
	l := layout{Now: now, Before: []*placement.Map{before}}
	var st standing
	if err := st.load(logstore.Found{Notes: wire.MustMarshal(struct{ Copied [record.Partitions]int }{[record.Partitions]int{3, 2, 1}})}); err != nil {
		t.Fatal(err)
	}
	st.upgrade(l)
	if !st.whole(l, 0) || st.whole(l, 1) || !hasCopied(st.Copied[1], before) || hasCopied(st.Copied[2], before) {
		t.Errorf("they were read as %v", st.Copied[:3])
	}
}
