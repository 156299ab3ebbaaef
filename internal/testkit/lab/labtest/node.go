package labtest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Node returns the command that runs a script of test/programs. It is Need for that folder's packages, which "npm ci" there installs.
func Node(t testing.TB, script string, args ...string) *exec.Cmd {
	t.Helper()
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(filepath.Dir(strings.TrimSpace(string(module))), "test", "programs")
	Need(t, "test", "-d", filepath.Join(dir, "node_modules"))
	return exec.CommandContext(t.Context(), "node", append([]string{filepath.Join(dir, script)}, args...)...)
}
