package repository

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/reference"
)

const (
	issuesFolder = "test/known/"
	untested     = "No test shows this yet."
	remedy       = " What to do: "
)

// issueClasses are the folders of issuesFolder, worst first.
var issueClasses = []struct{ folder, heading string }{
	{"wrong", "A report can be lost, or an answer wrong"},
	{"leaks", "Something restricted can get out, or a key keeps some power"},
	{"stops", "Service can stop or wait"},
	{"cautious", "An answer can be too cautious, or is labelled as uncertain"},
	{"old-releases", "Data from earlier releases"},
	{"missing", "A feature is missing"},
}

var (
	expectedFailure = regexp.MustCompile(`knownissue\.Shows\([\w.]+, "([^"]+)"`)
	limitMark       = regexp.MustCompile(`knownissue\.Limit\(`)
)

// knownIssues returns the text of each issue, by its file.
func knownIssues(t *testing.T) map[string]string {
	issues := files(t, ".md")
	maps.DeleteFunc(issues, func(file, _ string) bool { return !strings.HasPrefix(file, issuesFolder) })
	return issues
}

func baseName(file string) string { return strings.TrimSuffix(path.Base(file), path.Ext(file)) }

func TestEachKnownIssueHasAFileAndATest(t *testing.T) {
	shownBy := map[string]string{}
	for file, source := range files(t, "_test.go") {
		for _, m := range expectedFailure.FindAllStringSubmatch(source, -1) {
			shownBy[m[1]] = file
		}
	}
	for file := range files(t, ".py") {
		if path.Dir(file) == "test/open" {
			shownBy[baseName(file)] = file
		}
	}
	for file, text := range knownIssues(t) {
		if test := shownBy[baseName(file)]; (test == "") != strings.Contains(text, untested) {
			t.Errorf("%s must say %q if, and only if, that is so. Its test is %q", file, untested, test)
		}
		delete(shownBy, baseName(file))
	}
	for name, test := range shownBy {
		t.Errorf("%s shows %q, which has no file in %s", test, name, issuesFolder)
	}
}

func TestTheGuaranteesNameTheTestOfEachLimit(t *testing.T) {
	guarantees := files(t, "guarantees.md")["docs/guarantees.md"]
	for file, source := range files(t, "_test.go") {
		for function := range strings.SplitSeq(source, "\nfunc ") {
			if test, _, _ := strings.Cut(function, "("); limitMark.MatchString(function) && !strings.Contains(guarantees, "`"+test+"`") {
				t.Errorf("%s marks a limit in %q, which docs/guarantees.md does not name", file, test)
			}
		}
	}
}

func TestTheReferenceOfKnownIssuesIsCurrent(t *testing.T) {
	var page strings.Builder
	page.WriteString("# Known issues\n\nThese are the faults that Entente is known to have, with the worst class first. " +
		"What no system could do better is in [the guarantees](../guarantees.md#what-no-system-can-avoid) instead.\n" +
		"Each name is that of [a test that shows the fault](../development.md#known-issues), unless it is marked otherwise.\n")
	issues := knownIssues(t)
	for _, class := range issueClasses {
		var rows strings.Builder
		for _, file := range slices.Sorted(maps.Keys(issues)) {
			if path.Dir(file) == issuesFolder+class.folder {
				// An issue's file lies one folder deeper than the page.
				text := strings.ReplaceAll(strings.Join(strings.Fields(issues[file]), " "), "](../../../", "](../../")
				text, hasNoTest := strings.CutSuffix(text, " "+untested)
				seen, toDo, ok := strings.Cut(text, remedy)
				if !ok {
					t.Errorf("%s has no paragraph that begins %q", file, strings.TrimSpace(remedy))
				}
				name := "`" + baseName(file) + "`"
				if hasNoTest {
					name += " (no test)"
				}
				rows.WriteString(reference.Row(seen, toDo, name))
				delete(issues, file)
			}
		}
		if rows.Len() > 0 {
			page.WriteString("\n## " + class.heading + "\n\n" + reference.Table("What you see", "What to do", "Name") + rows.String())
		}
	}
	for file := range issues {
		t.Errorf("%s is in no class's folder", file)
	}
	reference.Check(t, "known-issues.md", page.String())
}

// The README has what can be lost, be wrong or get out in full, and the first sentence of each other issue.
func TestTheReferenceOfKnownIssuesInTheREADMEIsCurrent(t *testing.T) {
	const inFull, inSight = 2, 3 // of the classes
	var text strings.Builder
	text.WriteString("[The full list](docs/reference/known-issues.md) says what to do about each.\n")
	issues := knownIssues(t)
	for i, class := range issueClasses {
		var lines strings.Builder
		for _, file := range slices.Sorted(maps.Keys(issues)) {
			if path.Dir(file) != issuesFolder+class.folder {
				continue
			}
			seen, _, _ := strings.Cut(strings.ReplaceAll(strings.Join(strings.Fields(issues[file]), " "), "](../../../", "]("), remedy)
			if first, _, cut := strings.Cut(seen, ". "); cut && i >= inFull {
				seen = first + "."
			}
			lines.WriteString("- `" + baseName(file) + "`: " + seen + "\n")
		}
		if i < inSight {
			text.WriteString("\n### " + class.heading + "\n\n" + lines.String())
		} else {
			text.WriteString("\n<details><summary>" + class.heading + "</summary>\n\n" + lines.String() + "\n</details>\n")
		}
	}
	reference.CheckEnd(t, "README.md", "## Known issues", text.String())
}
