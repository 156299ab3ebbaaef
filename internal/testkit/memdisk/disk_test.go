package memdisk

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"example.org/entente/internal/platform/host"
)

func TestPowerCutKeepsWhatWasSyncedAndAnyOfTheRest(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(200) {
		d := New(seed, 0)
		m := d.Mount()
		f, err := m.Create("log")
		if err != nil {
			t.Fatal(err)
		}
		_, first := f.WriteAt([]byte("synced"), 0)
		if err := errors.Join(first, f.Sync(), m.Sync()); err != nil {
			t.Fatal(err)
		}
		_, second := f.WriteAt([]byte("+xy"), 6)
		if err := errors.Join(second, m.Rename("log", "moved")); err != nil {
			t.Fatal(err)
		}
		d.CutPower()
		if err := f.Sync(); !errors.Is(err, ErrGone) {
			t.Fatalf("a dead process synced: %v", err)
		}
		for name, b := range d.Copy() {
			if !strings.HasPrefix(string(b), "synced") {
				t.Fatalf("seed %d: %s holds %q", seed, name, b)
			}
			seen[name+" "+string(b)] = true
		}
	}
	if len(seen) != 2*4 {
		t.Errorf("want both names with each of four lengths, got %v", seen)
	}
}

func TestFullDiskKeepsTheOldFile(t *testing.T) {
	d := New(1, 0)
	m := d.Mount()
	if err := host.WriteFile(m, "f", []byte("old")); err != nil {
		t.Fatal(err)
	}
	d.SetRoom(2)
	if err := host.WriteFile(m, "f", []byte("new")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
	if b, err := host.ReadFile(m, "f"); string(b) != "old" {
		t.Errorf("got %q, %v", b, err)
	}
}
