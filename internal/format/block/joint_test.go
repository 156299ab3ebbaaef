package block

import (
	"testing"

	"example.org/entente/internal/base/wire"
)

// crossed returns blocks as they come out of a bundle that their origin tied, and its bytes.
func crossed(t *testing.T, blocks []Block, by Signer) ([]Block, int) {
	t.Helper()
	bundle, loose, err := Tie(blocks, by)
	if err != nil || len(loose) > 0 {
		t.Fatalf("%d blocks left loose, error %v", len(loose), err)
	}
	var far Bundle
	sent := wire.MustMarshal(bundle)
	if err := wire.Unmarshal(sent, &far); err != nil {
		t.Fatal(err)
	}
	if blocks, err = far.Untie(); err != nil {
		t.Fatal(err)
	}
	return blocks, len(sent)
}

func TestBlocksSignedTogetherEachStandAlone(t *testing.T) {
	keys := newKeyring(t)
	all := smallBlocks("norvale", keys["norvale"])
	for _, n := range []int{2, 3, 8, 13, len(all)} {
		blocks, together := crossed(t, all[:n], keys["norvale"])
		_, apart := crossed(t, all[:n], nil)
		if apart-together < 64*(n-1) {
			t.Errorf("%d blocks took %d bytes with one signature, and %d with one each", n, together, apart)
		}
		for i := range blocks {
			blocks[i].Seal = blocks[i].Seal.Bare()
		}
		relayed, _ := crossed(t, blocks, nil)
		for _, b := range relayed {
			if _, err := b.Verify(keys); err != nil {
				t.Fatal(err)
			}
			set, _ := b.Open()
			made, err := b.Receipt(set.Records[0].Thing)
			var receipt Receipt
			if err != nil || wire.Unmarshal(wire.MustMarshal(made), &receipt) != nil {
				t.Fatalf("no receipt, error %v", err)
			}
			if _, err := receipt.Verify(keys); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestAJointSealCoversOnlyWhatWasSigned(t *testing.T) {
	keys := newKeyring(t)
	for name, spoil := range map[string]func(b *Block, other Block){
		"other records": func(b *Block, _ Block) {
			set, _ := b.Open()
			set.Records[len(set.Records)-1].Seq += 1000
			b.Body = set.Pack().Body
		},
		"other positions":         func(b *Block, _ Block) { b.Span.Range.From++; b.Span.Range.To++ },
		"another life":            func(b *Block, _ Block) { b.Span.Log.Life++ },
		"another's place":         func(b *Block, other Block) { b.Seal = other.Seal },
		"a false count":           func(b *Block, _ Block) { b.Seal.Joint.Blocks++ },
		"an impossible count":     func(b *Block, _ Block) { b.Seal.Joint.Blocks = 1<<63 - 1 },
		"no proof":                func(b *Block, _ Block) { b.Seal.Joint.Proof = nil },
		"passed off as alone":     func(b *Block, _ Block) { b.Seal.Joint = nil },
		"an unsigned body's hash": func(b *Block, _ Block) { b.Seal.Packed = hashOf(b.Body) },
	} {
		blocks, _ := crossed(t, smallBlocks("norvale", keys["norvale"]), keys["norvale"])
		spoil(&blocks[0], blocks[1])
		if _, err := blocks[0].Verify(keys); err == nil {
			t.Errorf("%s: it verified", name)
		}
	}
	blocks, _ := crossed(t, smallBlocks("norvale", keys["norvale"]), keys["tessaly"])
	if _, err := blocks[0].Verify(keys); err == nil {
		t.Error("another network's signature verified")
	}
}
