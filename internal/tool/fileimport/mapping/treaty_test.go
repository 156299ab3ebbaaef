package mapping

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

func TestTheShippedMappingsKeepToTheExampleTreatysVocabulary(t *testing.T) {
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "n"}}))
	paths, _ := filepath.Glob("../../../../examples/mappings/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("%d mappings: %v", len(paths), err)
	}
	for _, path := range paths {
		m, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, a := range m.attributes {
			if own, named := terms.SpellAttribute(a.name); !named || own != a.name {
				t.Errorf("%s reports %q, which the treaty does not name", filepath.Base(path), a.name)
			}
			for _, v := range append(slices.Collect(maps.Values(a.words)), a.gone) {
				if warning := terms.Warning(record.KindOf(m.prefix), a.name, v); warning != "" {
					t.Errorf("%s gives %s as %q: %s", filepath.Base(path), a.name, v, warning)
				}
			}
			rule := terms.Rule(record.KindOf(m.prefix), a.name)
			if !slices.IsSortedFunc(a.ranked, func(x, y string) int { return new(rule.Read(a.words[x])).Compare(new(rule.Read(a.words[y]))) }) {
				t.Errorf("%s orders the values of %s otherwise than the treaty", filepath.Base(path), a.name)
			}
		}
	}
}
