package sim

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// A seed also fixes crypto/rand, which belongs to the whole process. So stories can
// run side by side only in processes of their own, each of which is given one seed.

// inThisProcess reports whether the stories are told here, one after another.
func inThisProcess() bool {
	_, err := strconv.ParseUint(*seeds, 10, 64)
	return err == nil
}

// sideBySide is t.Parallel for a test that tells stories.
func sideBySide(t *testing.T) {
	if !inThisProcess() {
		t.Parallel()
	}
}

// inOwnProcess has a new process run the test with one seed, and takes on its outcome.
func inOwnProcess(t *testing.T, seed uint64) {
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", only, "-seeds", fmt.Sprint(seed))
	for _, name := range []string{"log", "records", "test.gocoverdir"} {
		cmd.Args = append(cmd.Args, "-"+name, flag.Lookup(name).Value.String())
	}
	// A story keeps about one thread busy. A second lets goroutines truly race, and more only spin.
	cmd.Env = append([]string{"GOMAXPROCS=2"}, os.Environ()...)
	out, err := cmd.CombinedOutput()
	fmt.Fprint(t.Output(), string(framing.ReplaceAll(out, nil)))
	if err != nil {
		t.Fatalf("the story's process ended with %v", err)
	} else if !bytes.Contains(out, []byte("--- PASS: "+t.Name()+" ")) {
		t.Fatal("the story's process did not run this test")
	}
}

// framing matches the lines in which a test binary says what it ran, which this one says again.
var framing = regexp.MustCompile(`(?m)^ *(=== (RUN|NAME) .*|--- (PASS|FAIL): .*|PASS|FAIL)\n`)
