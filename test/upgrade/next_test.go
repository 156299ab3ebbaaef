package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"example.org/entente/internal/base/version"
)

// An edit replaces the first group of a pattern, in the one file of a package that has it. "+1" raises a number.
type edit struct{ dir, pattern, with string }

// edits and additions make up the next release, which changes the picture's formats, a call between stores and the rule.
var (
	edits = []edit{
		{"internal/base/version", `(?m)^\tOldest += (\d+)`, fmt.Sprint(version.Newest)},
		{"internal/base/version", `(?m)^\tNewest += (\d+)`, "+1"},
		{"internal/storage/run", `(?m)^const Format = (\d+)`, "+1"},
		{"internal/storage/picture", `(?m)^const verdictRunFormat = (\d+)`, "+1"},
		{"internal/model/verdict", `(?m)^const RuleVersion = (\d+)`, "+1"},
		{"internal/model/verdict", `(?m)^func (RuleAt)\(`, "ruleAsBefore"},
		{"internal/model/verdict", `(?m)^func \(j \*Judge\) (Decide)\(`, "decideAsBefore"},
		{"internal/server/node", `return (homeward{f, under})`, "appendSender{homeward{f, under}}"},
		{"internal/server/node", `n\.refuseOtherVersions\((n\.Home)\)`, "takeBothAppends(n.Home, c.Log)"},
	}
	additions = map[string]string{"internal/model/verdict": "testdata/rule.go.txt", "internal/server/node": "testdata/call.go.txt"}
)

// buildNext returns the path of the made-up program. The source is changed only in an overlay.
func buildNext(t *testing.T) string {
	t.Helper()
	root, dir := must(filepath.Abs("../.."))(t), t.TempDir()
	overlay := map[string]string{}
	for pkg, file := range additions {
		overlay[filepath.Join(root, pkg, "made_up.go")] = must(filepath.Abs(file))(t)
	}
	for i, e := range edits {
		found := 0
		for _, path := range must(filepath.Glob(filepath.Join(root, e.dir, "*.go")))(t) {
			from := path
			if edited, is := overlay[path]; is {
				from = edited
			}
			text := string(must(os.ReadFile(from))(t))
			at := regexp.MustCompile(e.pattern).FindStringSubmatchIndex(text)
			if at == nil || strings.HasSuffix(path, "_test.go") {
				continue
			}
			with := e.with
			if with == "+1" {
				with = fmt.Sprint(must(strconv.Atoi(text[at[2]:at[3]]))(t) + 1)
			}
			found, overlay[path] = found+1, filepath.Join(dir, fmt.Sprint(i, ".go"))
			check(t, os.WriteFile(overlay[path], []byte(text[:at[2]]+with+text[at[3]:]), 0o600))
		}
		if found != 1 {
			t.Fatalf("%d files of %s match %s; bring this edit up to date", found, e.dir, e.pattern)
		}
	}
	list, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "entente")
	check(t, os.WriteFile(list, must(json.Marshal(map[string]any{"Replace": overlay}))(t), 0o600))
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", list, "-ldflags=-w", "-o", program, "example.org/entente/cmd/entente").CombinedOutput(); err != nil {
		t.Fatalf("build the made-up release: %v\n%s", err, out)
	}
	return program
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return v
	}
}
