package fileimport_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/entente/internal/tool/fileimport"
	"example.org/entente/internal/tool/fileimport/mapping"
)

func write(t testing.TB, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func load(t testing.TB, text string) *mapping.Mapping {
	t.Helper()
	m, err := mapping.Load(write(t, "mapping.toml", text))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func open(t testing.TB, path string, o fileimport.Options) *fileimport.File {
	t.Helper()
	f, err := fileimport.Open(t.Context(), path, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	if f.Problems.Count() > 0 {
		t.Fatal(f.Problems.First)
	}
	return f
}

const sheltersMapping = `format = 1
feed = "shelters"
issuer = "self"
missing = "unchanged"
[thing]
prefix = "shelter/"
id = "id"
[time]
column = "updated"
zone = "America/New_York"
accuracy = "5m"
[location]
longitude = "lon"
latitude = "lat"
[[attribute]]
name = "free_beds"
column = "free beds"
type = "count"
`
