package repository

import (
	"regexp"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`knownissue\.Shows\([\w.]+, "([^"]+)"`)
	issueName       = regexp.MustCompile("(?m)\\| `([a-z0-9-]+)` \\|$")
)

func TestEachKnownIssueHasATestAndALine(t *testing.T) {
	pages := files(t, ".md")
	_, limits, _ := strings.Cut(pages["docs/guarantees.md"], "\n## What no system can avoid\n")
	limits, _, _ = strings.Cut(limits, "\n## ")
	listed, shown := map[string]bool{}, map[string]bool{}
	for _, m := range issueName.FindAllStringSubmatch(pages["docs/known-issues.md"]+limits, -1) {
		listed[m[1]] = true
	}
	for file, source := range files(t, "_test.go") {
		for _, m := range expectedFailure.FindAllStringSubmatch(source, -1) {
			if shown[m[1]] = true; !listed[m[1]] {
				t.Errorf("%s shows %q, which the docs do not list", file, m[1])
			}
		}
	}
	for name := range listed {
		if !shown[name] {
			t.Errorf("the docs list %q, which no test shows", name)
		}
	}
}
