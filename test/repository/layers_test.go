package repository

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"
)

const modulePath = "example.org/entente"

func TestGoCanFetchTheModuleByItsPath(t *testing.T) {
	text, err := os.ReadFile("../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	if err := module.CheckPath(modfile.ModulePath(text)); err != nil {
		t.Error(err)
	}
}

// layers returns the folders in the architecture's diagram, highest first.
func layers(t *testing.T) []string {
	t.Helper()
	text, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	var folders []string
	for _, line := range regexp.MustCompile(`(?m)^([a-z/]+/)  `).FindAllSubmatch(text, -1) {
		folders = append(folders, string(line[1]))
	}
	return folders
}

func TestPackagesImportOnlyTheirOwnLayerAndThoseBelow(t *testing.T) {
	folders := layers(t)
	depth := func(name string) int {
		return slices.IndexFunc(folders, func(folder string) bool { return strings.HasPrefix(name+"/", modulePath+"/"+folder) })
	}
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, modulePath+"/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	used := map[int]bool{}
	for line := range strings.Lines(string(out)) {
		names := strings.Fields(line)
		if used[depth(names[0])] = true; depth(names[0]) < 0 {
			t.Errorf("%s is in no layer of the diagram", names[0])
		}
		for _, imported := range names[1:] {
			if d := depth(imported); d >= 0 && d < depth(names[0]) {
				t.Errorf("%s imports %s, which is in a higher layer", names[0], imported)
			}
		}
	}
	for i, folder := range folders {
		if !used[i] {
			t.Errorf("the diagram names %s, which has no package", folder)
		}
	}
}
