package block

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// smallBlocks returns sealed blocks of many partitions, and of up to three logs in each.
func smallBlocks(origin string, by Signer) (blocks []Block) {
	logs := map[frontier.Log][]record.Record{}
	var order []frontier.Log
	for i := range 900 {
		r := record.Record{
			Thing: fmt.Sprint("road/", i%200), Attribute: "status", Seq: uint64(i % 450), Value: record.TextValue("open"),
			Teller: record.Intern(origin, fmt.Sprint("crew-", i%5), "b", "Roads", "crew"), Stamp: record.Stamp{Era: 1, Latest: 4},
		}
		log := frontier.Log{Origin: origin, Life: frontier.Life(i % (1 + i%200%3)), Partition: record.PartitionOf(r.Thing)}
		if logs[log] == nil {
			order = append(order, log)
		}
		logs[log] = append(logs[log], r, r) // exact duplicates are kept
	}
	for _, log := range order {
		b := sealed(Sort(frontier.Span{Log: log, Range: frontier.Range{To: uint64(len(logs[log]))}}, logs[log]), by)
		b.Positions = nil
		blocks = append(blocks, b)
	}
	return blocks
}

func TestBundleGivesBackItsBlocksFromFewerBytes(t *testing.T) {
	keys := newKeyring(t)
	blocks, foreign := smallBlocks("norvale", keys["norvale"]), smallBlocks("tessaly", keys["tessaly"])[:2]
	bundle, loose, err := Tie(slices.Concat(blocks, foreign), nil)
	if err != nil || !reflect.DeepEqual(loose, foreign) {
		t.Fatalf("%d blocks left loose, error %v", len(loose), err)
	}
	if got, err := bundle.Untie(); err != nil || !reflect.DeepEqual(got, blocks) {
		t.Fatalf("the blocks came back changed, error %v", err)
	}
	apart := 0
	for _, b := range blocks {
		apart += len(b.Body)
	}
	if tied := len(bundle.Body) + len(bundle.Owners); 2*tied > apart {
		t.Errorf("%d bytes in a bundle, and %d apart", tied, apart)
	}
}

func TestMalformedBundlesAreRefused(t *testing.T) {
	keys := newKeyring(t)
	for name, spoil := range map[string]func(*Bundle){
		"no blocks":         func(u *Bundle) { u.Blocks = nil },
		"a block left out":  func(u *Bundle) { u.Blocks = u.Blocks[1:] },
		"a huge span":       func(u *Bundle) { u.Blocks[0].Span.Range.To = 1 << 40 },
		"two origins":       func(u *Bundle) { u.Blocks[1].Span.Log.Origin = "tessaly" },
		"another partition": func(u *Bundle) { u.Blocks[0].Span.Log.Partition++ },
		"too few owners":    func(u *Bundle) { u.Owners = u.Owners[:len(u.Owners)-1] },
		"too many owners":   func(u *Bundle) { u.Owners = append(u.Owners, 0) },
		"an unknown owner":  func(u *Bundle) { u.Owners[0] = 100 },
		"the wrong owner":   func(u *Bundle) { u.Owners[slices.Index(u.Owners, 1)] = 0 },
		"a short body":      func(u *Bundle) { u.Body = u.Body[:len(u.Body)/2] },
	} {
		bundle, _, _ := Tie(smallBlocks("norvale", keys["norvale"]), nil)
		spoil(bundle)
		if _, err := bundle.Untie(); !errors.Is(err, ErrBadBundle) {
			t.Errorf("%s: error %v", name, err)
		}
	}
}

type countingKeys struct {
	keyring
	calls int
}

func (k *countingKeys) Verify(network string, key trust.KeyID, purpose string, msg, sig []byte) error {
	k.calls++
	return k.keyring.Verify(network, key, purpose, msg, sig)
}

func TestUnsealedBlocksCrossUnderOneSignatureThatIsCheckedOnce(t *testing.T) {
	keys := newKeyring(t)
	for _, n := range []int{1, 40} {
		blocks := smallBlocks("norvale", keys["norvale"])[:n]
		for i := range blocks {
			blocks[i].Seal = nil
		}
		bundle, loose, err := Tie(blocks, keys["norvale"])
		untied, errUntie := bundle.Untie()
		if blocks = append(untied, loose...); err != nil || errUntie != nil || len(blocks) != n {
			t.Fatalf("%d of %d blocks came back: %v, %v", len(blocks), n, err, errUntie)
		}
		v := &countingKeys{keyring: keys}
		for i := range blocks {
			if _, err := blocks[i].Verify(v); err != nil || v.calls != 1 {
				t.Fatalf("block %d: error %v after %d checks", i, err, v.calls)
			}
		}
		moved := blocks[0]
		moved.Span.Log.Life++
		if _, err := moved.Verify(v); err == nil {
			t.Error("a block of another log passed under a signature that was known to be good")
		}
		v = &countingKeys{keyring: newKeyring(t)}
		if _, err := blocks[0].Verify(v); err == nil {
			t.Error("a signature outlived its key")
		}
	}
}
