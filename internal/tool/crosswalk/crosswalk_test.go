package crosswalk_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/crosswalk"
)

func read(t *testing.T, text string, l crosswalk.Layout) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "pairs.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	rows, err := crosswalk.Read(path, l)
	if err != nil {
		return err.Error()
	}
	var lines []string
	for _, row := range rows {
		if lines = append(lines, fmt.Sprint(row.Line, row.Pair)); row.Err != nil {
			lines[len(lines)-1] = fmt.Sprint(row.Line, " bad")
		}
	}
	return strings.Join(lines, ", ")
}

func TestAFileIsReadAsPeopleSaveIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		text, want string
		crosswalk.Layout
	}{
		{text: "norvale,tessaly\nroad/1,road/a\nroad/2,\nroad/3,road/c\n", want: "2 [road/1 road/a], 3 bad, 4 [road/3 road/c]"},
		{text: "\ufeffroad/1;road/a\r\n\r\n road/2 ;\"road/b\"", want: "1 [road/1 road/a], 3 [road/2 road/b]"},
		{text: "road/1,road/a", want: "1 [road/1 road/a]"},
		{text: "Our roads\nnote\tSame_As\tThing\nx\troad/a\troad/1\n", want: "3 [road/1 road/a]"},
		{text: "id1,id2\n11/0001,TG-4471\n", Layout: crosswalk.Layout{Kind: "bridge"}, want: "2 [bridge/11/0001 bridge/TG-4471]"},
		{text: "name,NBI,Asset\nMill,road/1,road/a\n", Layout: crosswalk.Layout{Columns: []string{"nbi", "asset"}}, want: "2 [road/1 road/a]"},
		{text: "name,NBI,Asset\nMill,road/1,road/a\n", want: `it has the columns ["name" "NBI" "Asset"]: say which two have the ids, with --columns`},
	} {
		if got := read(t, c.text, c.Layout); got != c.want {
			t.Errorf("%q gives %s, want %s", c.text, got, c.want)
		}
	}
}

func TestOnlyClearMatchesAreSuggested(t *testing.T) {
	t.Parallel()
	thing := func(id, name, network string, lon, lat float64) crosswalk.Thing {
		return crosswalk.Thing{ID: id, Name: name, At: answer.Point{Lon: lon, Lat: lat}, Networks: []string{network}}
	}
	var file bytes.Buffer
	if err := crosswalk.Write(&file, crosswalk.Suggest([]crosswalk.Thing{
		thing("bridge/1", "Mill Road Bridge", "n", 10, 60), thing("bridge/a", "=MILL RD BRIDGE", "t", 10.0004, 60), thing("bridge/b", "Rail viaduct", "t", 10, 60),
		thing("bridge/2", "", "n", 179.9999, 0), thing("bridge/c", "", "t", -179.9999, 0), thing("road/c", "", "t", 179.9999, 0),
		thing("bridge/3", "", "n", 20, 0), thing("bridge/d", "", "t", 20.0001, 0), thing("bridge/e", "", "t", 19.9999, 0), // either may be it
		thing("bridge/4", "", "n", 30, 0), thing("bridge/5", "", "n", 30, 0), thing("bridge/f", "", "t", 30.001, 0),
	}, 50)); err != nil {
		t.Fatal(err)
	}
	if got := read(t, file.String(), crosswalk.Layout{}); got != "2 [bridge/1 bridge/a], 3 [bridge/2 bridge/c]" || !strings.Contains(file.String(), ",'=MILL") {
		t.Errorf("it suggests %s, in %q", got, &file)
	}
}
