package crosswalk_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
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
		if lines = append(lines, fmt.Sprint(row.Line, row.Pair)); row.Header {
			lines[len(lines)-1] = fmt.Sprint(row.Line, " header")
		} else if row.Err != nil {
			lines[len(lines)-1] = fmt.Sprint(row.Line, " bad")
		} else if row.Part {
			lines[len(lines)-1] += " part"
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
		{text: "norvale,tessaly\nroad/1,road/a\nroad/2,\nroad/3,road/c\n", want: "1 header, 2 [road/1 road/a], 3 bad, 4 [road/3 road/c]"},
		{text: "\ufeffroad/1;road/a\r\n\r\n road/2 ;\"road/b\"", want: "1 [road/1 road/a], 3 [road/2 road/b]"},
		{text: "road/1,road/a", want: "1 [road/1 road/a]"},
		{text: "Our roads\nnote\tSame_As\tThing\nx\troad/a\troad/1\n", want: "3 [road/1 road/a]"},
		{text: "id1,id2\n11/0001,TG-4471\n", Layout: crosswalk.Layout{Kind: "bridge"}, want: "1 header, 2 [bridge/11/0001 bridge/TG-4471]"},
		{text: "name,NBI,Asset\nMill,road/1,road/a\n", Layout: crosswalk.Layout{Columns: []string{"nbi", "asset"}}, want: "2 [road/1 road/a]"},
		{text: "name,NBI,Asset\nMill,road/1,road/a\n", want: `it has the columns ["name" "NBI" "Asset"]: say which two have the ids, with --columns`},
	} {
		if got := read(t, c.text, c.Layout); got != c.want {
			t.Errorf("%q gives %s, want %s", c.text, got, c.want)
		}
	}
}

func TestAPairIsToldFromAHeader(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"1,TG-1\n12,TG-12\n":                 "1 [b/1 b/TG-1], 2 [b/12 b/TG-12]",
		"B7,T9\nB12,T14\n":                   "1 [b/B7 b/T9], 2 [b/B12 b/T14]",
		"B7,T9\n":                            "1 [b/B7 b/T9]",
		"1,#N/A\n12,TG-12\n":                 "1 bad, 2 [b/12 b/TG-12]",
		"ours,theirs\nmill,weir\nford,dam\n": "1 header, 2 [b/mill b/weir], 3 [b/ford b/dam]",
		"Bridges 2026,as of 12 May\nNBI number,Asset id\n12,T-4\n": "1 header, 2 header, 3 [b/12 b/T-4]",
		"thing,same_as\n'1207,'7.0\n":                              "2 [b/1207 b/7.0]",
	} {
		if got := read(t, text, crosswalk.Layout{Kind: "b"}); got != want {
			t.Errorf("%q gives %s, want %s", text, got, want)
		}
	}
}

func TestWhatIsNoIDIsNotLinked(t *testing.T) {
	t.Parallel()
	for _, cell := range []string{"#N/A", "#REF!", "NA", "n/a", "-", "?", "TBD", "0", "NULL", "<NA>", "7.0", "1.2E+15", "12-Mar", "b/#N/A", "b/nan", "b/"} {
		text := "thing,same_as\n1,T1\n2," + cell + "\n"
		if got := read(t, text, crosswalk.Layout{Kind: "b"}); got != "2 [b/1 b/T1], 3 bad" {
			t.Errorf("%s gives %s", cell, got)
		}
		if got := read(t, text, crosswalk.Layout{Kind: "b", AsWritten: true}); strings.Contains(got, "bad") {
			t.Errorf("a link of %s cannot be undone: %s", cell, got)
		}
	}
}

func TestAnUnknownWordInSeveralRowsJoinsNothing(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	levels := l.Networks["norvale"].Levels
	token, err := l.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: "duty", Role: "officer", Authority: "County", Level: levels[len(levels)-1]})
	if err != nil {
		t.Fatal(err)
	}
	officer := l.Operator("norvale").As(token)
	if _, err := officer.Report(t.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{
		{Seq: 1, Thing: "bridge/T1", Attribute: "status", Value: client.Text("open")},
	}}); err != nil {
		t.Fatal(err)
	}
	var rows []crosswalk.Row
	for i, other := range []string{"T1", "T1", "T2", "keine", "keine"} {
		rows = append(rows, crosswalk.Row{Pair: []string{fmt.Sprint("bridge/", i), "bridge/" + other}})
	}
	if err := crosswalk.RefuseHubs(t.Context(), officer, rows); err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		if (row.Err != nil) != (row.Pair[1] == "bridge/keine") {
			t.Errorf("%v gives %v", row.Pair, row.Err)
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
