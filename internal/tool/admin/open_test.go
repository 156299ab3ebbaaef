package admin

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"example.org/entente/internal/testkit/knownissue"
)

// Every command that governs begins by loading the folder.
func TestANetworkThatLostOnlyItsRootKeyCanGetAnother(t *testing.T) {
	dir := t.TempDir()
	check(must(newFrom(someNodes)).Save(dir))
	check(os.Remove(filepath.Join(dir, rootKeyFile(0))))
	n, err := Load(dir)
	if err == nil {
		err = n.RotateRoot()
	}
	knownissue.Shows(t, "lost-root-key", errors.Is(err, fs.ErrNotExist), "with every node's key at hand, it gets %v", err)
}
