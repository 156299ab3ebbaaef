package block

import (
	"bytes"
	"reflect"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
)

func sealedPacked(s Set, by Signer) Block {
	b := s.Pack()
	b.Seal = s.SignPacked(by, b.Body)
	return b
}

func reopened(reopen string) Set {
	span, records := reports(100)
	records[50].Value = record.TextValue(reopen)
	return Sort(span, records)
}

func TestASealOnThePackingAdmitsNoOtherRecords(t *testing.T) {
	keys := newKeyring(t)
	set := Sort(reports(40))
	for name, c := range map[string]struct {
		change func(*Block)
		good   bool
	}{
		"as it was packed": {func(*Block) {}, true},
		"as it crosses a link": {func(b *Block) {
			sent := wire.MustMarshal(b.Seal.Bare())
			if b.Seal = nil; wire.Unmarshal(sent, &b.Seal) != nil {
				t.Error("the seal does not decode")
			}
		}, true},
		"a changed record": {func(b *Block) { b.Body = bytes.Replace(b.Body, []byte("open"), []byte("shut"), 1) }, false},
		"a changed record and hash": {func(b *Block) {
			b.Body = bytes.Replace(b.Body, []byte("open"), []byte("shut"), 1)
			b.Seal.Packed = hashOf(b.Body)
		}, false},
		"passed off as version 1": {func(b *Block) { b.Seal.Packed = nil }, false},
		"a changed root":          {func(b *Block) { b.Seal.Root[0]++ }, false},
		"packed another way":      {func(b *Block) { b.Seal = set.SignPacked(keys["norvale"], []byte("another packing")) }, true},
	} {
		b := sealedPacked(set, keys["norvale"])
		c.change(&b)
		if _, err := b.Verify(keys); (err == nil) != c.good {
			t.Errorf("%s: Verify gave %v", name, err)
		}
	}
}

func TestWhatVerifiesBesideAFalseTreeCanStillBeProved(t *testing.T) {
	keys := newKeyring(t)
	set := Sort(reports(100))
	b := set.Pack()
	b.Seal = reopened("shut").SignPacked(keys["norvale"], b.Body)
	if _, err := b.Verify(keys); err != nil || b.Has(b.Seal.Digest) || !b.Has(set.Digest()) {
		t.Fatalf("Verify gave %v, or the false tree passed for the block's", err)
	}
	for run := range set.Each {
		made, err := b.Receipt(run[0].Thing)
		var r Receipt
		if err != nil || wire.Unmarshal(wire.MustMarshal(made), &r) != nil {
			t.Fatal("no receipt", err)
		}
		if got, err := r.Verify(keys); err != nil || !reflect.DeepEqual(got, run) {
			t.Fatalf("%s: %v", run[0].Thing, err)
		}
		short, forged := r, r
		short.Count, short.Rows = len(run)-1, record.AppendRows(nil, run[:len(run)-1])
		forged.Body = reopened("gone").Pack().Body
		for _, bad := range []Receipt{short, forged} {
			if _, err := bad.Verify(keys); err == nil {
				t.Fatalf("%s verified with a record missing, or in another body", run[0].Thing)
			}
		}
	}
}

func TestAReceiptOfAnImpossibleTreeIsRefused(t *testing.T) {
	keys := newKeyring(t)
	span, records := reports(30)
	b := sealed(Sort(span, records), keys["norvale"])
	receipt, _ := b.Receipt(records[0].Thing)
	receipt.Seal.Things = 1<<63 - 1
	receipt.Seal.Signature = keys["norvale"].Sign(receipt.Seal.signed(span))
	if _, err := receipt.Verify(keys); err == nil {
		t.Error("it verified")
	}
}

func TestASealOfVersion1KeepsItsBytes(t *testing.T) {
	seal := &Seal{Digest: Digest{Things: 2, Root: []byte{7}}, Signature: []byte{9}}
	if want := wire.MustMarshal([]any{2, []byte{7}, seal.Key, []byte{9}}); !bytes.Equal(wire.MustMarshal(seal), want) {
		t.Errorf("it is %x, want %x", wire.MustMarshal(seal), want)
	}
	if later := wire.MustMarshal([]any{2, []byte{7}, seal.Key, []byte{9}, []byte{1}, nil, 0}); wire.Unmarshal(later, seal) == nil {
		t.Error("a seal of a later version was read")
	}
}
