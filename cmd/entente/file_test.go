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
