package sharing

import (
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"example.org/entente/internal/model/record"
)

// Unicode's folding keeps apart some words that differ only in their capitals: Turkish has two letters i, and Greek capitals drop their accents.
// A rule has the spelling in which it was signed, which partners know it by, and covers these others too.
var capitals = strings.NewReplacer("ı", "i", "i\u0307", "i",
	"ά", "α", "έ", "ε", "ή", "η", "ί", "ι", "ό", "ο", "ύ", "υ", "ώ", "ω", "ϊ", "ι", "ϋ", "υ", "ΐ", "ι", "ΰ", "υ")

// anyCase returns what a folded kind has in common with its capitals in every language.
func anyCase(kind string) string {
	if utf8.RuneCountInString(kind) == len(kind) {
		return kind
	}
	return capitals.Replace(kind)
}

// Among returns the place of a thing's kind among those of some rules, or -1.
func Among(kinds []string, thing string) int {
	if len(kinds) == 0 {
		return -1
	}
	kind := KindOf(thing)
	if i := slices.Index(kinds, kind); i >= 0 {
		return i
	}
	kind = anyCase(kind)
	return slices.IndexFunc(kinds, func(signed string) bool { return anyCase(signed) == kind })
}

// Spell returns a kind as some member's rule has it, or else folded.
func (r *Rules) Spell(kind string) string {
	var signed []string
	if r != nil && !strings.Contains(kind, "/") {
		for _, network := range slices.Sorted(maps.Keys(r.settings)) {
			signed = append(signed, r.Kinds(network)...)
		}
	}
	if i := Among(signed, kind+"/"); i >= 0 {
		return signed[i]
	}
	return strings.TrimSuffix(record.FoldThing(kind+"/"), "/")
}
