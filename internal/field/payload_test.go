package field

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"entente/internal/importer/mapping"
)

func TestAMessagesRowsAreTakenInOrderOfTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mapping.toml")
	must(t, os.WriteFile(path, []byte(`format = 1
feed = "g"
issuer = "self"
missing = "unchanged"
thing = { prefix = "road/", id = "$topic" }
time = { column = "ts", dates = "unix-seconds", zone = "UTC", accuracy = "1m" }
attribute = [{ name = "status", column = "v", type = "text" }]
`), 0o600))
	m, err := mapping.Load(path)
	must(t, err)
	for _, payload := range []string{
		`[{"ts":1798761600,"v":"a"},{"ts":1798768800,"v":"b"},{"ts":1798768800,"v":"c"}]`,
		`[{"ts":1798768800,"v":"c"},{"ts":1798768800,"v":"b"},{"ts":1798761600,"v":"a"}]`,
		`[{"ts":1798765200,"v":"b"},{"ts":1798761600,"v":"a"},{"ts":1798768800,"v":"c"}]`,
	} {
		messages, err := readMapped(m, "7", []byte(payload))
		must(t, err)
		var got []string
		for _, m := range messages {
			got = append(got, m.Value.Text)
		}
		if !slices.Equal(got, []string{"a", "b", "c"}) {
			t.Errorf("%s is taken as %q", payload, got)
		}
	}
}
