package treaty

import (
	_ "embed" // for the example's text
	"encoding/json"
	"fmt"
	"strings"
	"text/template"
)

//go:embed example.toml.tmpl
var exampleText string

var exampleTemplate = template.Must(template.New("").Funcs(template.FuncMap{"quote": quote, "entry": ExampleEntry}).Parse(exampleText))

var exampleClasses = [...]string{"unverified", "routine", "trained", "professional", "authoritative"}

// exampleLevels returns a network's levels in the example, lowest first.
func exampleLevels(network string) []Level {
	switch network {
	case "norvale":
		return []Level{{"public", 0}, {"volunteer", 1}, {"responder", 2}, {"officer", 3}, {"commander", 4}}
	case "tessaly":
		return []Level{{"customer", 0}, {"meter", 1}, {"contractor", 1}, {"lineworker", 2}, {"supervisor", 3}, {"chief-engineer", 4}}
	default:
		return []Level{{"tier-1", 0}, {"tier-2", 1}, {"tier-3", 2}, {"tier-4", 3}, {"tier-5", 4}}
	}
}

// ExampleLevels returns a network's levels in the example treaty, lowest first.
func ExampleLevels(network string) []string {
	return (&Member{Levels: exampleLevels(network)}).LevelNames()
}

// ExampleLevel returns a network's level for a grade from 0 to 4, as the storm
// grades its sources. The example treaty maps it to the class with that index.
func ExampleLevel(network string, grade int) string {
	levels := exampleLevels(network)
	for _, l := range levels {
		if l.Class >= grade {
			return l.Name
		}
	}
	return levels[len(levels)-1].Name
}

// Example returns version 1 of the example treaty between these members, of
// which it reads only the names and root keys.
func Example(members []Member) []byte {
	var b strings.Builder
	if err := exampleTemplate.Execute(&b, members); err != nil {
		panic(err) // the template is fixed, and a Builder never fails
	}
	return []byte(b.String())
}

// ExampleEntry returns a member's entry in the example treaty. Appended to a
// later version of that treaty, it admits the member.
func ExampleEntry(m Member) string {
	var b strings.Builder
	fmt.Fprintf(&b, "\n[[member]]\nname = %s\nroot_key = %s\nlevels = [\n", quote(m.Name), quote(m.RootKey))
	for _, l := range exampleLevels(m.Name) {
		fmt.Fprintf(&b, "  { name = %s, class = %s },\n", quote(l.Name), quote(exampleClasses[l.Class]))
	}
	return b.String() + "]\n"
}

// quote spells a TOML string. JSON's escapes are all valid in one, and DEL is
// the only character that TOML forbids and JSON leaves bare.
func quote(s string) string {
	b, _ := json.Marshal(s)
	return strings.ReplaceAll(string(b), "\x7f", `\u007f`)
}
