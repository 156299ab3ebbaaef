package repository

import (
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/reference"
)

func TestTheReferenceOfSpecificationsIsCurrent(t *testing.T) {
	var index strings.Builder
	index.WriteString("# Specifications\n\nThese pages give exact rules, designs and formats. Each lies beside its code, and assumes " +
		"[the architecture](../architecture.md) and [the code's terms](glossary.md#terms-in-the-code-and-its-specifications).\n\n")
	index.WriteString(reference.Table("Subject", "File"))
	pages := files(t, ".md")
	for _, name := range slices.Sorted(maps.Keys(pages)) {
		if folder, _, _ := strings.Cut(name, "/"); slices.Contains([]string{"client", "internal", "test"}, folder) && !strings.HasPrefix(name, issuesFolder) {
			index.WriteString(reference.Row(heading.FindStringSubmatch(pages[name])[1], "["+name+"](../../"+name+")"))
		}
	}
	reference.Check(t, "specifications.md", index.String())
}

func TestThePagesThatCodeNamesExist(t *testing.T) {
	pageName := regexp.MustCompile(`\b(?:docs|internal|journal|test)/[\w/.-]+\.md\b`)
	for file, source := range files(t, ".go") {
		for _, name := range pageName.FindAllString(source, -1) {
			if _, err := fs.Stat(root, name); err != nil {
				t.Errorf("%s names %s, which does not exist", file, name)
			}
		}
	}
}
