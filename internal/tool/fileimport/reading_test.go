package fileimport_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/tool/fileimport"
)

const statusMapping = `format = 1
feed = "shelters"
issuer = "self"
missing = "unchanged"
note = "note"
[thing]
id = "id"
[time]
zone = "UTC"
accuracy = "5m"
[[attribute]]
name = "status"
column = "status"
values = { open = "open", closed = "closed" }
[[attribute]]
name = "beds"
column = "beds"
type = "number"
`

// reading returns what a file says under a mapping, on one line and without its time.
func reading(t *testing.T, mapping, text string) string {
	t.Helper()
	const asOf = "2026-05-01T00:00:00Z"
	got := said(t, write(t, "list", text), fileimport.Options{Mapping: load(t, mapping), AsOf: asOf})
	return strings.NewReplacer("\n", "|", " "+asOf, "", `"`, "").Replace(got)
}

func TestNoRowIsLostOrMisread(t *testing.T) {
	const head, oak = "id,status,beds,note\n", "oak,open,9,\n"
	const onlyOak = "oak beds=9|oak status=open"
	row := func(id, more string) string {
		return fmt.Sprintf(`{"id": %q, "status": "closed", "beds": null%s}`+"\n", id, more)
	}
	for name, c := range map[string]struct{ text, want string }{
		"sorted above the header":     {"ash,closed,0,\n" + head + oak, "row 1: it reads as a row of data, but is above the header"},
		"above it, with a wrong cell": {"Shelters\nash,closed,none,\n" + head + oak, "row 2: it reads as a row of data"},
		"titles":                      {"Shelters,,,\nRows:,,1,\nSite,State,Capacity,\n" + head + oak, onlyOak},

		"joined, in another order": {head + oak + "id,status,note,beds\nash,open,200,0\n", "row 3 is a second header"},

		"ditto marks":         {head + "a,closed,0,\"\nb,closed,0,\nc,closed,0,\"\n", "row 2: a quote mark in it takes line 3"},
		"inches":              {head + "a,closed,0,\"roof\nb,closed,0,at 6\"\n", "row 2: a quote mark in it takes line 3"},
		"ditto in the middle": {"id,note,status,beds\na,\",closed,0\nb,\",open,4\n", "row 2: a quote mark in it takes line 3"},
		"a note of two lines": {head + "oak,open,9,\"bring\nwater, food, soap, blankets\"\n", onlyOak},

		"other separators": {head + oak + "a;closed;0;Reason: flooded\n", "row 3: it has 1 cells"},
		"wholly in quotes": {head + oak + "\"a,closed,0,Reason: flooded\"\n", "row 3: it has 1 cells"},
		"an id with a #":   {head + oak + "#7;closed\n", "row 3: it has 1 cells"},
		"remarks":          {head + oak + "Source: the county; the state\n", onlyOak},
		"hashtags":         {head + "#loc+code,#status,#capacity +beds,\n" + oak, onlyOak},

		"a stray comma in the first row":  {head + "ash,open,1,200,\n" + oak, "row 2: it has 5 cells"},
		"in the only row":                 {head + "ash,open,1,200,\n", "row 2: it has 5 cells"},
		"in every row":                    {head + "ash,open,1,200,\nelm,open,2,000,\n", "row 2: it has 5 cells"},
		"a decimal comma in the only row": {head + "ash,open,12,5,\n", "end the header with one too"},
		"a comma in the only row's id":    {head + "ash, north,open,9,\n", "row 2: status"},
		"the header ends with one too":    {"id,status,beds,capacity,\noak,open,9,200,\n", onlyOak},
		"one row, ended by a separator":   {head + "oak,open,9,x,\n", onlyOak},
		"no beds beside a capacity":       {"id,status,beds,capacity\nash,closed,0,120,\noak,open,9,200,\n", "ash beds=0|ash status=closed|" + onlyOak},
		"semicolons split no number":      {"id;status;beds;capacity\noak;open;9;200;\n", onlyOak},
		"a title with a number":           {"County EOC,Report no,17\n" + head + oak, onlyOak},
		"a short row above the header":    {"ash,closed,0\n" + head + oak, "row 1: it reads as a row of data"},
		"a misspelt row above it":         {"ash,shut,0,\n" + head + oak, "row 1: it reads as a row of data"},

		"a name like a total":   {head + "a,closed,0,\nb,closed,0,\nAll Saints,closed,0,\n", "All Saints beds=0|All Saints status=closed"},
		"a chance sum":          {head + "a,,1,\nb,,2,\nAll Saints,,3,\n", "All Saints beds=3"},
		"a sum with a state":    {head + "a,,1,\nb,,2,\nTotal Wine,closed,3,\n", "Total Wine status=closed"},
		"a sum in doubt":        {head + "a,,1,\nb,,2,\nTotal Wine,,3,\n", "row 4: its numbers are the sums of other rows"},
		"a sum of zeros":        {head + "a,,0,\nb,,0,\nTotal Fitness,,0,\n", "Total Fitness beds=0"},
		"a total with a state":  {head + oak + "Sum,closed,0,\n", "row 3: it is named like a row of totals, but has a place or a state"},
		"an id saved as a date": {head + "12-Mar,closed,0,\n", "row 2: id: 12-Mar looks like an id that a spreadsheet has rewritten as a date"},

		"features in a row":     {row("a", "") + row("b", `, "features": []`) + row("c", ""), "a status=closed|b status=closed|c status=closed"},
		"features in the first": {row("a", `, "features": []`) + row("b", ""), "a status=closed|b status=closed"},
		"a row after a list":    {"[" + row("a", "") + "]" + row("b", ""), "a status=closed|b status=closed"},
	} {
		if got := reading(t, statusMapping, c.text); !strings.Contains(got, c.want) || c.want == onlyOak && got != onlyOak {
			t.Errorf("%s gave %q, want %q", name, got, c.want)
		}
	}
}

func TestAVertexWithNoFixIsAWrongLocation(t *testing.T) {
	mapping := strings.Replace(statusMapping, "[time]", "[location]\ngeometry = 'geometry'\n[time]", 1)
	for geometry, want := range map[string]string{
		`"LineString", "coordinates": [[-81, 28], [-81.1, 28], [0, 0]]`:                "one of its vertices is 0, 0",
		`"MultiPolygon", "coordinates": [[[[-81, 28], [0, 0], [-81, 29], [-81, 28]]]]`: "one of its vertices is 0, 0",
		`"Point", "coordinates": [-81, 28], "Coordinates": [5, 5]`:                     "coordinates:[-81,28]}",
	} {
		if got := reading(t, mapping, `[{"id": "a", "status": "closed", "beds": null, "geometry": {"type": `+geometry+`}}]`); !strings.Contains(got, want) {
			t.Errorf("%s gave %q", geometry, got)
		}
	}
}

func TestAFileThatAnotherProgramSavedInventsNoThing(t *testing.T) {
	list := func(id string) string { return "id;status;beds;note\n" + id + ";closed;;\n" }
	for text, want := range map[string]string{
		list("1,23457E+12"): "as a number", list("12. Mrz"): "as a date", list("12-okt."): "as a date", list("3/12/2027"): "as a date", list("12.03.2027"): "as a date",
		list("#BEZUG!"): "spreadsheet's error", list("Err:502"): "spreadsheet's error", list("#CALC!"): "spreadsheet's error", list("#####"): "spreadsheet's error",
		"id;status;beds;note\n#NV;#NV;;\n":                           "spreadsheet's error",
		strings.Join(strings.Split(list("A7"), ""), "\x00") + "\x00": "UTF-16",
		list("JOS\xc9\x92S"):                                         "JOSÉ’S status=closed", list("Fu\xdf\x85"): "Fuß… status=closed", list("Leżajsk"): "is UTF-8",
		list("Åsen"): "is UTF-8", list("\xc5sen"): "Åsen status=closed", "\ufeff" + list("Åsen"): "Åsen status=closed",
		list("GEN-01"): "GEN-01 status=closed", list("Out-12"): "Out-12 status=closed", list("12 Main"): "12 Main status=closed", list("#7"): "#7 status=closed",
	} {
		if got := reading(t, statusMapping+"[file]\nencoding = 'windows-1252'\n", text); !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", text, got, want)
		}
	}
}
