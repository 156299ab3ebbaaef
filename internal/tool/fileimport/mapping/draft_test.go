package mapping

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func loadText(t *testing.T, text string) (*Mapping, error) {
	path := filepath.Join(t.TempDir(), "m.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

var drafted = map[string][]string{
	"Closures, county\n\nOBJECTID;Road no;State;Lat;Lon;Depth\n1;007;Closed;60.1;10.1;4\n2;008;Closed;60.2;10.2;\n": {
		`id = "Road no"`, `values = { "Closed" = "closed" }`, `longitude = "Lon"`, "column = \"Depth\"\ntype = \"number\"",
	},
	`{"meta":{"tags":[{}]},"data":{"rows":[{"site":{"id":"a"},"fips":"087"},{"site":{"id":"b"},"fips":"087"}]}}`: {
		`rows = "data.rows"`, `id = "site.id"`, `values = { "087" = "087" }`,
	},
	`{"features":[{"type":"Feature","geometry":{"type":"Point","coordinates":[1,2]},"properties":{"Name":"Ash","beds":4}}]}`: {
		`geometry = "geometry"`, `id = "Name"`, `name = "beds"`,
	},
}

func TestADraftLoadsAndFindsTheIDAndThePlace(t *testing.T) {
	for file, wants := range drafted {
		text, err := Draft("list", []byte(file))
		if err == nil {
			_, err = loadText(t, text)
		}
		for _, want := range append(wants, `missing = "unchanged"`) {
			if err != nil || !strings.Contains(text, want) {
				t.Errorf("the draft lacks %s: %v\n%s", want, err, text)
			}
		}
	}
}

func TestOneRunNamesAllThatAMappingLacks(t *testing.T) {
	_, err := loadText(t, "feed = \"f\"\n[thing]\nid = \"id\"\n[[attribute]]\ncolumn = \"State\"\n")
	for _, key := range []string{"format", "issuer", "missing", "time", "zone", "accuracy", "name", "type"} {
		if err == nil || strings.Count(err.Error(), " "+key+" is missing") != 1 {
			t.Errorf("%s is not named once in: %v", key, err)
		}
	}
}

func FuzzDraft(f *testing.F) {
	for file := range drafted {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file string) {
		if text, err := Draft("list", []byte(file)); err == nil {
			if _, err := loadText(t, text); err != nil && strings.Contains(err.Error(), "not UTF-8") {
				t.Errorf("%v in %q", err, text)
			}
		}
	})
}
