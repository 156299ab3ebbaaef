package store_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

func (n *network) isolate(m *machine, cut memnet.Cut) {
	for _, o := range append(slices.Clip(n.stores), n.gateway) {
		if o != m {
			n.net.Cut(o.name, m.name, cut)
			n.net.Cut(m.name, o.name, cut)
		}
	}
}

func TestAGatheringHasEveryPublishedStatement(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		time.Sleep(10 * time.Second)
		away := n.stores[2]
		n.isolate(away, memnet.Reset)
		doc := metadata.NewStatement(n.identity(), "note", []byte("published"), true)
		w.must(n.stores[0].Board.Publish(w.Context(), doc))
		time.Sleep(20 * time.Millisecond)
		n.isolate(away, memnet.Whole)
		api := n.client(n.operator.OperatorToken(), away)
		all, err := api.Documents(w.Context())
		w.must(err)
		if !slices.ContainsFunc(all, func(d []byte) bool { return bytes.Equal(d, doc) }) {
			w.Error("the majority list lacks a published statement")
		}
		var out bytes.Buffer
		w.must(away.Backups.Backup(w.Context(), &out))
		if !away.Board.State().Has(doc.ID()) {
			w.Error("a backup was written by a store that lacks a published statement")
		}
	})
}

func TestAWipedStoreStaysInDoubt(t *testing.T) {
	for _, name := range []string{"with its map", "with no map"} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				time.Sleep(10 * time.Second)
				r := n.report("crew", 2, "bridge/1", "open")
				n.isolate(n.stores[2], memnet.Reset)
				n.save(r) // on stores 0 and 1
				n.stores[0].stop()
				n.stores[1].stop()
				n.stores[1].disk = memdisk.New(2, time.Millisecond)
				n.isolate(n.stores[2], memnet.Whole)
				docs := n.operator.State.Documents()
				if name == "with no map" {
					docs = nil
				}
				n.launch(n.stores[1], docs)
				time.Sleep(20 * time.Second)
				fact, err := n.client(n.operator.OperatorToken(), n.stores[1:]...).Fact(w.Context(), "bridge/1", "status")
				if client.Refused(err) || err == nil && fact.Status == "unknown" {
					w.Errorf("a default read lacks an acknowledged report: %+v, %v", fact, err)
				}
			})
		})
	}
}
