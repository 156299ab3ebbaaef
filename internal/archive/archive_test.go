package archive

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"testing"

	"entente/internal/block"
	"entente/internal/trust"
)

func example() []byte {
	var file bytes.Buffer
	w := NewWriter(&file, Label{Network: "norvale", For: "tessaly"})
	_ = w.Write(Entry{Documents: []trust.Document{[]byte("one")}})
	_ = w.Write(Entry{Block: &block.Block{Body: []byte("two")}})
	_ = w.Close()
	return file.Bytes()
}

// read returns the entries that can be read, and all that is wrong.
func read(file []byte) (entries []Entry, wrong error) {
	r, err := NewReader(bytes.NewReader(file))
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
		t.Errorf("read %+v, %v; it is now written as %x", entries, err, example()[len(FirstLine):])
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
	entries, err := read(bytes.Replace(example(), []byte("one"), []byte("eno"), 1))
	if !errors.Is(err, ErrDamaged) || len(entries) != 1 || entries[0].Block == nil {
		t.Errorf("read %+v, %v", entries, err)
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
