package logstore

import (
	"testing"

	"example.org/entente/internal/format/column"
)

func TestADraftNeverCrossesAndIsPackedAtLeisure(t *testing.T) {
	w, f, partner := newWorld(1), newFixture(t, "a", 1), newFixture(t, "b", 1)
	b := w.batch(500)
	f.must(f.Append(b))
	f.must(f.FlushInHaste())
	f.must(f.Checkpoint())
	f.reopen()
	served := func(export bool) (draft bool) {
		blocks, err := f.Serve(b.Spans[0], export)
		f.must(err)
		_, err = blocks[0].Verify(signer{})
		f.must(err)
		return column.IsDraft(blocks[0].Body, 500)
	}
	if !served(false) || served(true) {
		t.Fatalf("a replica gets a draft: %t; a partner: %t", served(false), served(true))
	}
	partner.pull(w.r, f)
	w.check(partner)

	leisure, never := Thrift{Growth: 2, Pieces: 2, Drafts: true}, Thrift{Pieces: 1 << 30}
	for _, span := range f.Joins(leisure, never) {
		f.must(f.Join(span, nil))
	}
	if left := f.Joins(leisure, never); served(false) || len(left) > 0 {
		t.Errorf("still a draft, with %v to join", left)
	}
	w.check(f)
}
