package host

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMakeCreatesPrivateDirectoriesOnce(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "a")
	dir := Dir(parent + "/b/")
	if err := dir.Make(); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(dir, "key", []byte("kept")); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(parent); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the parent is %v, %v", info, err)
	}
	err := dir.Make()
	if b, _ := ReadFile(dir, "key"); err != nil || string(b) != "kept" {
		t.Errorf("made again, it holds %q: %v", b, err)
	}
	if (dir + "key/c").Make() == nil {
		t.Error("a directory was made inside a file")
	}
}
