package crosswalk_test

import (
	"testing"

	"example.org/entente/internal/tool/crosswalk"
)

func FuzzAFileOfPairs(f *testing.F) {
	f.Add("thing,same_as\nroad/1,road/2\nroad/3,#N/A\n", false)
	f.Add("Pairs;\nours;theirs\n007;1.2E+5\n\"a\nb\";\n", true)
	f.Add(`[{"thing":"road/1","same_as":2}]`, true)
	f.Add("thing,same_as,part_of\nroad/1,,road/2\nroad/3,road/4\n", false)
	f.Fuzz(func(t *testing.T, text string, kind bool) {
		read(t, text, crosswalk.Layout{Kind: map[bool]string{true: "road"}[kind]})
	})
}
