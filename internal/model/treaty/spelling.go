package treaty

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/tomlfile"
)

// A speller reads the names in a treaty that reports have to match. Treaties of
// format 1 were signed without its checks, so for them it is not strict.
type speller struct{ strict bool }

// name refuses what a person cannot see, and a list that was typed as one entry.
func (p speller) name(s tomlfile.Setting) string {
	text := s.Text()
	if !p.strict {
		return text
	}
	first, _ := utf8.DecodeRuneInString(text)
	switch {
	case text != record.Tidy(text) || text != strings.Join(strings.Fields(text), " "):
		s.Fail("has %+.40q, with a stray space, a character that does not print, or a split accent", text)
	case strings.ContainsAny(norm.NFKC.String(text), ",;、") || unicode.Is(unicode.Quotation_Mark, first):
		s.Fail(`has %.40q, which looks like a list: give each entry quotes of its own, as in ["a", "b"]`, text)
	}
	return text
}

func (p speller) kind(s tomlfile.Setting) string {
	kind := p.name(s)
	if strings.Contains(kind, "/") {
		s.Fail("has %.40q, but a kind is only the part of a thing's name before the slash", kind)
	}
	if p.strict && kind != strings.ToLower(kind) {
		s.Fail("has %.40q, but a kind is written without capitals: it covers every spelling", kind)
	}
	return kind
}

func (p speller) attribute(s tomlfile.Setting) string {
	name := p.name(s)
	if first, _ := utf8.DecodeRuneInString(name); p.strict && unicode.IsUpper(first) {
		s.Fail("is %.40q, but an attribute does not start with a capital: it covers every spelling", name)
	}
	return name
}

// distinct refuses two listed values that no report could tell apart.
func (p speller) distinct(table tomlfile.Setting, r *Rule) {
	seen := map[string]record.Value{}
	for _, v := range slices.Concat(r.Hazards, r.Values, r.Clear) {
		word := Fold(v.String())
		if twin, ok := seen[word]; ok && p.strict {
			table.Fail("has %.40q and %.40q, which are one value (a list that it leaves out comes from [default])", twin, v)
		}
		seen[word] = v
	}
}

// A lexicon finds the treaty's own spelling of a name. Where two names fold alike,
// each is its own spelling, and any third is taken for the first.
type lexicon map[string]string

func (l lexicon) learn(s tomlfile.Setting, name string, words speller) {
	if twin, ok := l.spell(name); ok && twin != name && words.strict {
		s.Fail("has %.40q, which is another spelling of %.40q", name, twin)
	}
	if l[name] = name; l[Fold(name)] == "" {
		l[Fold(name)] = name
	}
}

func (l lexicon) spell(name string) (string, bool) {
	if own, ok := l[name]; ok {
		return own, true
	}
	if own, ok := l[Fold(name)]; ok {
		return own, true
	}
	return name, false
}

// SpellKind returns a kind as the treaty spells it, or as given and false if it names none like it.
func (t *Treaty) SpellKind(kind string) (string, bool) { return t.kinds.spell(kind) }

// SpellAttribute is SpellKind for an attribute.
func (t *Treaty) SpellAttribute(name string) (string, bool) { return t.attributes.spell(name) }
