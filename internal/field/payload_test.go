package field

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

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

func TestAnotherThingsOlderRowReversesNothing(t *testing.T) {
	all := make([]Message, 3)
	for i, thing := range []string{"x", "x", "y"} {
		all[i].Thing, all[i].Note, all[i].ObservedAt = thing, strconv.Itoa(i), time.Unix(int64(1000-60*(i/2)), 0)
	}
	if oldestFirst(all); all[2].Note != "1" {
		t.Errorf("the last is row %s", all[2].Note)
	}
}
