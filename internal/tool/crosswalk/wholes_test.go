package crosswalk_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/tool/crosswalk"
)

func TestAColumnThatIsHeadedPartOfHasTheWholesInAnySpellingOrPlace(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ text, columns string }{
		{"segment,part_of\nroad/s1,road/1\n", ""},
		{"Thing,Part of\nroad/s1,road/1\n", ""},
		{"Is part-of,Segment\nroad/1,road/s1\n", ""},
		{"Roads,\nsegment,PartOf\nroad/s1,road/1\n", ""},
		{"note,Segment,Part of\nx,road/s1,road/1\n", "Part of,Segment"},
	} {
		path, layout := filepath.Join(t.TempDir(), "parts.csv"), crosswalk.Layout{}
		if err := os.WriteFile(path, []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		}
		if c.columns != "" {
			layout.Columns = strings.Split(c.columns, ",")
		}
		rows, err := crosswalk.Read(path, layout)
		rows = slices.DeleteFunc(rows, func(r crosswalk.Row) bool { return r.Header })
		if err != nil || len(rows) != 1 || !rows[0].Part || !slices.Equal(rows[0].Pair, []string{"road/s1", "road/1"}) {
			t.Errorf("%q gives %+v, %v", c.text, rows, err)
		}
	}
}
