package mapping

import (
	"path/filepath"
	"testing"

	"entente/internal/treaty"
)

func TestTheExampleTreatyNamesEveryAttributeOfTheShippedMappings(t *testing.T) {
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "n"}}))
	paths, _ := filepath.Glob("../../../examples/mappings/*.toml")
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
		}
	}
}
