package repository

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`knownissue\.Shows\([\w.]+, "([^"]+)"`)
	issueName       = regexp.MustCompile("(?m)\\| `([a-z0-9-]+)` \\|$")
)

func TestEachKnownIssueHasATestAndALine(t *testing.T) {
	_, issues, _ := strings.Cut(files(t, ".md")["README.md"], "\n## Known issues\n")
	listed, shown := map[string]bool{}, map[string]bool{}
	for _, m := range issueName.FindAllStringSubmatch(issues, -1) {
		listed[m[1]] = true
	}
	for file, source := range files(t, "_test.go") {
		for _, m := range expectedFailure.FindAllStringSubmatch(source, -1) {
			if shown[m[1]] = true; !listed[m[1]] {
				t.Errorf("%s shows %q, which the docs do not list", file, m[1])
			}
		}
	}
	for file := range files(t, ".py") {
		if name := strings.TrimSuffix(path.Base(file), ".py"); path.Dir(file) == "test/open" {
			if shown[name] = true; !listed[name] {
				t.Errorf("the docs do not list %s", file)
			}
		}
	}
	for name := range listed {
		if !shown[name] {
			t.Errorf("the docs list %q, which no test shows", name)
		}
	}
}
