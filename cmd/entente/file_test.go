package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileIsWrittenWhereItsLinkLeads(t *testing.T) {
	dir := t.TempDir()
	link, volume := filepath.Join(dir, "nightly"), filepath.Join(dir, "volume")
	write := func(text string) error {
		return writeWhole(link, func(w io.Writer) error { _, err := io.WriteString(w, text); return err })
	}
	if err := os.Symlink("volume/data", link); err != nil || write("lost") == nil {
		t.Fatalf("a file was written with its volume away, or %v", err)
	}
	if err := errors.Join(os.Mkdir(volume, 0o700), write("monday"), write("tuesday")); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(filepath.Join(volume, "data")); string(text) != "tuesday" {
		t.Errorf("the volume has %q, %v", text, err)
	}
}

func TestAReplacedFileKeepsItsReaders(t *testing.T) {
	path := filepath.Join(t.TempDir(), "closures.geojson")
	for i, want := range []os.FileMode{0o600, 0o644, 0o640} {
		if err := os.Chmod(path, want); err != nil && i > 0 {
			t.Fatal(err)
		}
		if err := writeWhole(path, func(io.Writer) error { return nil }); err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(path); err != nil || info.Mode() != want {
			t.Errorf("the file is %v, %v; want mode %v", info, err, want)
		}
	}
}
