package version

import (
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"
)

func TestTheReleaseIsTheChangelogs(t *testing.T) {
	text, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	headings := regexp.MustCompile(`(?m)^## (\S+)`).FindAllStringSubmatch(string(text), 2)
	next, unreleased := strings.CutSuffix(Release, "-dev")
	if first := headings[0][1]; first == "Unreleased" && (!unreleased || next == headings[1][1]) || first != "Unreleased" && first != Release {
		t.Errorf("Release is %q, and the changelog begins with %q and %q", Release, first, headings[1][1])
	}
}

func TestTheCommitIsFoundHoweverTheProgramWasBuilt(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef"}
	for want, info := range map[string]debug.BuildInfo{
		"":                    {Main: debug.Module{Version: "(devel)"}},
		"+ba9876543210":       {Main: debug.Module{Version: "v0.0.0-20270110080000-ba9876543210"}},
		"+0123456789ab":       {Main: debug.Module{Version: "v0.5.0"}, Settings: []debug.BuildSetting{revision, {Key: "vcs.modified", Value: "false"}}},
		"+0123456789ab.dirty": {Settings: []debug.BuildSetting{revision, {Key: "vcs.modified", Value: "true"}}},
	} {
		if got := commitOf(&info); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
