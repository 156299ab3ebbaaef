package archive

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"testing"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/trust"
)

var (
	norvale, _ = trust.NewRoot("norvale")
	tessaly, _ = trust.NewRoot("tessaly")
	maker, _   = norvale.Certify("store-1", trust.RoleStore)
)

func example() []byte {
	var file bytes.Buffer
	w, _ := NewWriter(&file, Label{Network: "norvale", For: "tessaly"}, maker, []trust.PublicKey{tessaly.PublicKey()})
	_ = w.Write(Entry{Documents: []trust.Document{[]byte("one")}})
	_ = w.Write(Entry{Block: &block.Block{Body: []byte("two")}})
	_ = w.Close()
	return file.Bytes()
}

// read returns the entries that can be read, and all that is wrong.
func read(file []byte) (entries []Entry, wrong error) {
	r, err := NewReader(bytes.NewReader(file))
	if err == nil {
		err = r.Unlock(tessaly.Keyring().Decrypt)
	}
	for err == nil {
		var e Entry
		if e, err = r.Next(); err == nil {
			entries = append(entries, e)
		} else if errors.Is(err, ErrDamaged) {
			wrong, err = err, nil
		}
	}
	if errors.Is(err, io.EOF) {
		return entries, wrong
	}
	return entries, err
}

func TestFormatOneStaysReadable(t *testing.T) {
	const golden = "000000240287a62ea1654c6162656ca263466f726774657373616c79674e6574776f726b676e6f7276616c6500000010da6dc3f8a169446f63756d656e747381436f6e650000001858a0b3c5a165426c6f636b858284600000008200004374776ff6f60000000006a8019a5ba163456e6402"
	file, _ := hex.DecodeString(golden)
	entries, err := read(append([]byte("entente archive 1\n"), file...))
	if err != nil || len(entries) != 2 || string(entries[0].Documents[0]) != "one" || string(entries[1].Block.Body) != "two" {
		t.Errorf("read %+v, %v", entries, err)
	}
}

func TestEveryFlipAndCutIsNoticed(t *testing.T) {
	file := example()
	for i := range file {
		for bit := range 8 {
			flipped := slices.Clone(file)
			flipped[i] ^= 1 << bit
			if _, err := read(flipped); err == nil {
				t.Fatalf("bit %d of byte %d", bit, i)
			}
		}
		if _, err := read(file[:i]); err == nil {
			t.Fatalf("a cut at byte %d", i)
		}
	}
	if _, err := read(slices.Concat(file, file)); err == nil {
		t.Error("two archives end to end passed for one")
	}
}

func TestDamageCostsOneEntry(t *testing.T) {
	file := example()
	r, _ := NewReader(bytes.NewReader(file))
	file[r.Offset()+headerSize+30] ^= 1
	entries, err := read(file)
	if !errors.Is(err, ErrDamaged) || len(entries) != 1 || entries[0].Block == nil {
		t.Errorf("read %+v, %v", entries, err)
	}
}

func TestABadSectorCostsOnlyTheEntriesInIt(t *testing.T) {
	const entries, sector = 100, 512
	var file bytes.Buffer
	w, _ := NewWriter(&file, Label{Network: "norvale"}, maker, []trust.PublicKey{tessaly.PublicKey()})
	first := file.Len()/sector + 1
	for range entries {
		_ = w.Write(Entry{Block: &block.Block{Body: make([]byte, sector/4)}})
	}
	last := file.Len()
	_ = w.Close()
	for at := first * sector; at+sector < last; at += sector {
		for _, fill := range []byte{0, 1, 0xff} {
			spoilt := slices.Clone(file.Bytes())
			copy(spoilt[at:], bytes.Repeat([]byte{fill}, sector))
			if got, err := read(spoilt); !errors.Is(err, ErrDamaged) || len(got) < entries-4 {
				t.Fatalf("with the sector at %d full of %d, %d entries are read: %v", at, fill, len(got), err)
			}
		}
	}
}

func TestOnlyARecipientReadsIt(t *testing.T) {
	file := example()
	r, _ := NewReader(bytes.NewReader(file))
	if _, err := r.Next(); err == nil || bytes.Contains(file, []byte("Documents")) {
		t.Error("it can be read with no key")
	}
	if err := r.Unlock(slices.Concat(norvale.Keyring(), maker.Keyring()).Decrypt); !errors.Is(err, trust.ErrNotRecipient) {
		t.Errorf("its maker's keys gave %v", err)
	}
}

func TestItsSignatureSurvivesReaddressingAndNothingElse(t *testing.T) {
	signer := func(file io.Reader) (*trust.Proof, error) {
		r, err := NewReader(file)
		for err == nil {
			_, err = r.NextFrame()
		}
		if !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		return r.Maker()
	}
	file := example()
	readdressed, err := Readdress(bytes.NewReader(file), tessaly.Keyring(), []trust.PublicKey{norvale.PublicKey()})
	if err != nil {
		t.Fatal(err)
	}
	if proof, err := signer(readdressed); err != nil || proof.Key != maker.PublicKey() {
		t.Errorf("readdressed, it is by %+v, %v", proof, err)
	}

	r, _ := NewReader(bytes.NewReader(file))
	var relabelled bytes.Buffer
	_ = writeHead(&relabelled, Label{Network: "norvale", Key: r.Label.Key})
	if _, err := signer(io.MultiReader(&relabelled, bytes.NewReader(file[r.Offset():]))); err == nil {
		t.Error("it passes under another label")
	}
}

func TestMoreRecordsDoNotMakeUpForLostOnes(t *testing.T) {
	span := func(life frontier.Life, n uint64) frontier.Span {
		return frontier.Span{Log: frontier.Log{Life: life}, Range: frontier.Range{To: n}}
	}
	before, grown, emptied := ExtentOf([]frontier.Span{span(1, 100)}, 9), ExtentOf([]frontier.Span{span(1, 101), span(2, 5)}, 9), ExtentOf([]frontier.Span{span(1, 60), span(2, 500)}, 8)
	if records, documents := before.Beyond(grown); records != 0 || documents != 0 {
		t.Errorf("a backup that grew lacks %d records and %d documents", records, documents)
	}
	if records, documents := before.Beyond(emptied); records != 40 || documents != 1 {
		t.Errorf("after a loss it lacks %d records and %d documents", records, documents)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(example())
	f.Fuzz(func(t *testing.T, file []byte) {
		if entries, _ := read(file); len(entries) > len(file)/headerSize {
			t.Fatalf("%d entries in %d bytes", len(entries), len(file))
		}
	})
}
