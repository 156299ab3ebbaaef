package standing

import (
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

func TestNotesThatNameMapsByVersionKeepWhatWasCopied(t *testing.T) {
	before, now := &placement.Map{Version: 2}, &placement.Map{Version: 3}
	before.Identify()
	now.Identify()
	l := peers.Layout{Now: now, Before: []*placement.Map{before}}
	var st Standing
	if err := st.read(logstore.Found{Notes: wire.MustMarshal(struct{ Copied [record.Partitions]int }{[record.Partitions]int{3, 2, 1}})}); err != nil {
		t.Fatal(err)
	}
	r := &st.replicas
	r.IdentifyMaps(l.Maps())
	if !r.Whole(l, 0) || r.Whole(l, 1) || !r.HasCopied(before, 1) || r.HasCopied(before, 2) {
		t.Errorf("they were read as %v", r.Durable().Copied[:3])
	}
}
