// Package repository tests the rules that hold for the source and the docs as a whole.
package repository

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// deciding are the packages whose answers must depend on their arguments alone.
var deciding = []string{"model/verdict", "model/treaty", "model/timeline", "model/placement", "model/frontier", "model/record", "format/column"}

func TestDecidingCodeImportsNoNetworkOrDisk(t *testing.T) {
	for _, name := range deciding {
		path := "example.org/entente/internal/" + name
		out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, path).Output()
		if err != nil || !strings.Contains(string(out), path) {
			t.Fatalf("go list %s printed %q: %v", path, out, err)
		}
		for line := range strings.Lines(string(out)) {
			names := strings.Fields(line)
			banned := []string{"net", "net/http", "os/exec"}
			if strings.HasPrefix(names[0], modulePath) {
				banned = append(banned, "os", "io/fs", "syscall", "math/rand", "math/rand/v2", "example.org/entente/internal/platform/host")
			}
			for _, imported := range names[1:] {
				if slices.Contains(banned, imported) {
					t.Errorf("%s needs %s, which imports %s", name, names[0], imported)
				}
			}
		}
	}
}
