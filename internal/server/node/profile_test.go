package node

import (
	"os"
	"path/filepath"
	"testing"
)

// The shipped unit lets a node write nothing in its folder.
func TestUnderSystemdTheProfilesAddressIsInTheRuntimeDirectory(t *testing.T) {
	runtime := t.TempDir()
	t.Setenv("RUNTIME_DIRECTORY", runtime)
	listener, _, err := listenForProfiles(filepath.Join(t.TempDir(), "not writable"), "")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if _, err := os.Stat(filepath.Join(runtime, ProfileFile)); err != nil {
		t.Error(err)
	}
}
