// Package ownprocess runs a test again in a process of its own, for tests that need
// something of which a process has only one, and that would otherwise have to take turns.
package ownprocess

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Run has a new process run only this test, and takes on its output and its outcome.
// prepare adds whatever tells that process to do the work itself.
func Run(t *testing.T, prepare func(*exec.Cmd)) {
	t.Helper()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", only)
	cmd.Env = os.Environ()
	PassOn(cmd, "test.short", "test.gocoverdir", "test.timeout")
	prepare(cmd)
	out, err := cmd.CombinedOutput()
	fmt.Fprint(t.Output(), string(framing.ReplaceAll(out, nil)))
	ended := func(how string) bool { return bytes.Contains(out, []byte("--- "+how+": "+t.Name()+" ")) }
	switch {
	case err != nil:
		t.Fatalf("the test's process ended with %v", err)
	case ended("SKIP"):
		t.SkipNow()
	case !ended("PASS"):
		t.Fatal("the test's process did not run it")
	}
}

// PassOn gives the new process some of this one's flags.
func PassOn(cmd *exec.Cmd, flags ...string) {
	for _, name := range flags {
		cmd.Args = append(cmd.Args, fmt.Sprintf("-%s=%s", name, flag.Lookup(name).Value))
	}
}

// framing matches the lines in which a test binary says what it ran, which this one says again.
var framing = regexp.MustCompile(`(?m)^ *(=== (RUN|NAME|PAUSE|CONT) .*|--- (PASS|FAIL|SKIP): .*|PASS|FAIL)\n`)
