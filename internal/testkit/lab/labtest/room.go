package labtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"example.org/entente/internal/testkit/lab/ports"
)

// Dir is t.TempDir for nodes' files and logs. If the test fails, it keeps the folder and says where it is.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "entente-lab-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the nodes' files and logs are kept in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// Ports reserves a row of n loopback ports until the test ends, and returns the first.
func Ports(t testing.TB, n int) int {
	t.Helper()
	first, release, err := ports.Reserve(n)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return first
}

// linking keeps parallel tests from each linking the program before the first has put it in Go's cache.
var linking sync.Mutex

// Install returns a folder, for a PATH, that holds the program entente. Under -short it skips the test.
func Install(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("builds the program")
	}
	bin := t.TempDir()
	linking.Lock()
	defer linking.Unlock()
	// Unlike `go build`, which takes seconds to link it each time, `go run` keeps a program in the cache.
	if out, err := exec.Command("go", "run", "-exec", "cp", "example.org/entente/cmd/entente", filepath.Join(bin, "entente")).CombinedOutput(); err != nil {
		t.Fatalf("build the program: %v\n%s", err, out)
	}
	return bin
}
