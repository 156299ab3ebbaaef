package sharing

import (
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// Unicode's folding keeps apart some words that differ only in their capitals: Turkish has two letters i, and Greek capitals drop their accents.
// A rule has the spelling in which it was signed, which partners know it by, and covers these others too.

// Among returns the place of a thing's kind among those of some rules, or -1.
func Among(kinds []string, thing string) int {
	if len(kinds) == 0 {
		return -1
	}
	if i := slices.Index(kinds, record.FoldKind(record.KindOf(thing))); i >= 0 {
		return i
	}
	kind := KindOf(thing)
	return slices.IndexFunc(kinds, func(signed string) bool { return record.FoldName(signed) == kind })
}

// sameKind reports whether two words spell one kind. A lane has the treaty's spelling or a rule's, whichever stood when its life began.
func sameKind(a, b string) bool { return a == b || KindOf(a+"/") == KindOf(b+"/") }

// hasKind reports whether some kinds include one, in any spelling.
func hasKind(kinds []string, kind string) bool {
	return slices.ContainsFunc(kinds, func(other string) bool { return sameKind(other, kind) })
}

// withholdsAnySpelling is Withholds for a kind that a rule may spell otherwise.
func (r *Rules) withholdsAnySpelling(origin, kind, reader string) bool {
	return slices.ContainsFunc(r.Restricted(origin), func(signed string) bool { return sameKind(signed, kind) && r.Withholds(origin, signed, reader) })
}

// signedKinds returns those of every member's rules.
func (r *Rules) signedKinds() (signed []string) {
	if r != nil {
		for _, network := range slices.Sorted(maps.Keys(r.settings)) {
			signed = append(signed, r.Kinds(network)...)
		}
	}
	return signed
}

// Spell returns a kind as some member's rule has it, or else folded.
func (r *Rules) Spell(kind string) string {
	signed := r.signedKinds()
	if i := Among(signed, kind+"/"); i >= 0 && !strings.Contains(kind, "/") {
		return signed[i]
	}
	return record.FoldKind(kind)
}

// Spellings returns, sorted, all under which an edit of a kind's rule is to be signed: the one given, and those that any member has signed.
func (r *Rules) Spellings(kind string) []string {
	typed := record.FoldKind(kind)
	all := slices.DeleteFunc(append(r.signedKinds(), typed), func(other string) bool { return record.FoldName(other) != record.FoldName(typed) })
	slices.Sort(all)
	return slices.Compact(all)
}
