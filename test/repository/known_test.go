package repository

import (
	"regexp"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`knownissue\.Shows\([\w.]+, "([^"]+)"`)
	issueNames      = regexp.MustCompile("\\[(`[^]]+`)\\] \\|")
)

func TestEachKnownIssueHasATestAndALineInTheReadme(t *testing.T) {
	_, section, _ := strings.Cut(files(t, "README.md")["README.md"], "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	listed, shown := map[string]bool{}, map[string]bool{}
	for _, m := range issueNames.FindAllStringSubmatch(section, -1) {
		for name := range strings.SplitSeq(strings.ReplaceAll(m[1], "`", ""), ", ") {
			listed[name] = true
		}
	}
	for file, source := range files(t, "_test.go") {
		for _, m := range expectedFailure.FindAllStringSubmatch(source, -1) {
			if shown[m[1]] = true; !listed[m[1]] {
				t.Errorf("%s shows %q, which the README does not list", file, m[1])
			}
		}
	}
	for name := range listed {
		if !shown[name] {
			t.Errorf("the README lists %q, which no test shows", name)
		}
	}
}
