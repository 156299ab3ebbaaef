package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// This covers the examples that no test runs, and the commands in running text.
func TestTheCommandsAndFlagsThatDocsNameExist(t *testing.T) {
	root, mention := newParser().Model.Node, regexp.MustCompile("(?m)(?:^ *|`)entente ([a-z][^`|;&#\n]*)")
	for _, pattern := range []string{"README.md", "docs/*.md", "docs/*/*.md", "internal/*/*.md", "internal/*/*/*.md"} {
		pages, _ := filepath.Glob("../../" + pattern)
		if len(pages) == 0 {
			t.Errorf("no page matches %s", pattern)
		}
		for _, page := range pages {
			text, err := os.ReadFile(page)
			if err != nil {
				t.Fatal(err)
			}
			for _, m := range mention.FindAllStringSubmatch(string(text), -1) {
				if word := unknownWord(root, strings.Fields(m[1])); word != "" && !formatName.MatchString(m[1]) {
					t.Errorf("%s has %q, and the program knows no %s there", page, m[1], word)
				}
			}
		}
	}
}

// formatName matches the rest of a format's name, such as "entente evidence 3".
var formatName = regexp.MustCompile(`^[a-z ]+ \d(\\n)?$`)

// unknownWord returns the first verb or long flag of a command line that the program lacks.
func unknownWord(node *kong.Node, words []string) string {
	for ; len(words) > 0 && len(node.Children) > 0 && !strings.HasPrefix(words[0], "-"); words = words[1:] {
		i := slices.IndexFunc(node.Children, func(child *kong.Node) bool { return child.Name == words[0] })
		if i < 0 {
			return words[0]
		}
		node = node.Children[i]
	}
	if node.DefaultCmd != nil {
		node = node.DefaultCmd
	}
	flags := slices.Concat(node.AllFlags(false)...)
	for _, word := range words {
		name, _, _ := strings.Cut(word, "=")
		if strings.HasPrefix(name, "--") && !slices.ContainsFunc(flags, func(flag *kong.Flag) bool { return "--"+flag.Name == name }) {
			return word
		}
	}
	return ""
}
