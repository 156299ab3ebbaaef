package labtest

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Real nodes keep real deadlines, and `go test` would start a cluster for each core in each of
// as many packages. So a test first takes a turn, which is a lock on one of some files that all
// packages share. There is one for every two cores, which is what a busy cluster takes. The kernel frees those of a process that dies.

// longestWait is how long a test waits before it goes on without a turn. Every turn
// could be with a test whose parallel subtests are waiting for this one to end.
const longestWait = 10 * time.Minute

var (
	turns sync.Map                 // the names of this process's tests that have one
	queue = make(chan struct{}, 1) // held by the one test of this process that is looking for one
)

// deferTo, in the environment, names a file. Tests of real nodes are then listed there and skipped, so that .ci/real-nodes can run them by themselves.
const deferTo = "ENTENTE_TEST_DEFER_TO"

// TakeTurn is for a test that runs real nodes; Start calls it. It skips the test under -short, or if it is deferred, and
// otherwise waits until the machine has room. The turn lasts to the end, and covers subtests.
func TakeTurn(t testing.TB) {
	t.Helper()
	if list := os.Getenv(deferTo); list != "" {
		if err := addTo(list, t.Name()); err != nil {
			t.Fatal(err)
		}
		t.Skip("deferred to", list)
	}
	if testing.Short() {
		t.Skip("runs real nodes")
	}
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, has := turns.Load(name); has {
			return
		}
	}
	deadline := time.Now().Add(longestWait)
	queue <- struct{}{}
	defer func() { <-queue }()
	for dir := filepath.Join(os.TempDir(), fmt.Sprint("entente-test-turns-", os.Getuid())); ; time.Sleep(20 * time.Millisecond) {
		lock, err := lockAny(dir, max(2, runtime.GOMAXPROCS(0)/2))
		switch {
		case err != nil:
			t.Fatal(err)
		case lock != nil:
			turns.Store(t.Name(), nil)
			t.Cleanup(func() { turns.Delete(t.Name()); lock.Close() })
			return
		case time.Now().After(deadline):
			t.Logf("going on without a turn, after %v", longestWait)
			return
		}
	}
}

// packageDir is read before any test can leave it.
var packageDir, _ = os.Getwd()

// addTo adds a line to a list of tests, with the package's folder and the name of the outermost test.
func addTo(list, name string) error {
	file, err := os.OpenFile(list, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	name, _, _ = strings.Cut(name, "/")
	_, err = fmt.Fprintf(file, "%s\t%s\n", packageDir, name)
	return errors.Join(err, file.Close())
}

// lockAny locks one of n files in dir. It returns nil if all are taken.
func lockAny(dir string, n int) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	for i := range n {
		file, err := os.OpenFile(filepath.Join(dir, fmt.Sprint(i)), os.O_CREATE|os.O_RDONLY, 0o600)
		if err != nil {
			return nil, err
		}
		if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			return file, nil
		}
		file.Close()
	}
	return nil, nil
}
