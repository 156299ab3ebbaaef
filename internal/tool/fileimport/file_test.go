package fileimport_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"example.org/entente/internal/tool/fileimport"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// said returns all that a file would report to a new network, a line each, or else what is wrong with it.
func said(t *testing.T, path string, o fileimport.Options) string {
	t.Helper()
	f, err := fileimport.Open(t.Context(), path, o)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	var lines []string
	for _, p := range f.Problems.First {
		lines = append(lines, fmt.Sprintf("row %d: %s", p.Row, p.Error))
	}
	if lines == nil {
		if _, err := f.Preview(t.Context(), nil, func(r *fileimport.Report) error {
			value, _ := r.Value.MarshalJSON()
			lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s %s=%s %s %s", r.Thing, r.Attribute, value, r.ObservedAt.Format(time.RFC3339), r.Location)))
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	return strings.Join(lines, "\n")
}

const (
	clean = "id,free beds,updated,lat,lon\n007,1200,2026-01-02 14:30,38.91,-77.04\nÉcole,0,2026-07-31 09:05,,\n9,,2026-07-31 09:05,,\n"

	cleanResult = `shelter/007 free_beds=1200 2026-01-02T19:30:00Z {"type":"Point","coordinates":[-77.04,38.91]}
shelter/École free_beds=0 2026-07-31T13:05:00Z`
)

func edit(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }

func TestOtherSpellingsGiveTheCleanResult(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(edit(",", "\t"))
	latin, _ := charmap.Windows1252.NewEncoder().String(clean)
	for name, c := range map[string]struct{ text, file, time string }{
		"clean":              {text: clean},
		"semicolons":         {text: edit(",", ";", ".", ",")},
		"UTF-16 with tabs":   {text: utf16},
		"a stated encoding":  {text: latin, file: `encoding = "windows-1252"`},
		"Windows":            {text: "\ufeff" + edit("\n", "\r\n")},
		"old Mac":            {text: edit("\n", "\r", "É", "E\u0301")},
		"letter case":        {text: edit("id,free beds", "ＩＤ , \"Free\nBeds\"")},
		"a title":            {text: "sep=,\nShelters, \"final\" list\n\n" + clean},
		"empty rows":         {text: edit("\n", "\n,,,,\n  \n")},
		"a last separator":   {text: edit("-77.04\n", "-77.04,\n", ",,\n", ",,,\n")},
		"two files joined":   {text: clean + clean},
		"joined with marks":  {text: clean + "\ufeff" + edit("id,free", "ID,Free")},
		"a total":            {text: clean + "Total,1200,,,\n"},
		"a total with no id": {text: clean + ",1200,Total:,,\n"},
		"a named total":      {text: clean + "All sites,1200,,,\n"},
		"a total on top":     {text: edit("007,", "Total (3 sites),1200,,,\n007,")},
		"subtotals":          {text: edit("9,,", "North total,1200,,,\n9,,") + "Grand Total,1200,,,\n"},
		"footers":            {text: clean + "\n(3 rows)\nSource: the county\n* provisional\n"},
		"hemispheres":        {text: edit("38.91", "38.91°N", "-77.04", "W 77.04")},
		"thousands":          {text: edit("1200", `"1,200"`), file: `decimal = "."`},
		"spaced thousands":   {text: edit("1200", "1\u00a0200", "-77", "−77")},
		"stated blanks":      {text: edit("9,,", "9,N/A,"), file: `blank = ["n/a"]`},
		"month names":        {text: edit("2026-01-02 14:30", `"Jan 2, 2026 2:30 pm"`, "2026-07-31", "31-JUL-2026")},
		"day first":          {text: edit("2026-01-02", "02/01/2026", "2026-07-31", "31.7.2026"), time: `dates = "day-first"`},
		"offsets":            {text: edit("2026-01-02 14:30", "2026/1/3 01:00 +0530", "2026-07-31 09:05", "2026-07-31T13:05:00Z")},
		"nowhere":            {text: edit("09:05,,", "09:05,0,0")},
		"JSON": {file: `rows = "data.sites"`, text: `{"data": {"Sites": [{"ID": "007", "free beds": 1200.0, "updated": "2026-01-02 14:30", "lat": "38.91", "lon": -77.04},
			{"id": "École", "free beds": "0", "updated": "2026-07-31 09:05"}, {"id": 9, "free beds": null, "updated": "2026-07-31 09:05"}]}}`},
		"NDJSON": {text: `{"id": "007", "free beds": 1200, "updated": "2026-01-02 14:30", "lat": 38.91, "lon": -77.04}
			{"id": "École", "free beds": 0, "updated": "2026-07-31 09:05"}`},
	} {
		m := load(t, strings.Replace(sheltersMapping, "[time]", "[file]\n"+c.file+"\n[time]\n"+c.time, 1))
		if got := said(t, write(t, "list", c.text), fileimport.Options{Mapping: m}); got != cleanResult {
			t.Errorf("%s gave\n%s", name, got)
		}
	}
}

func TestWrongFilesNameTheCause(t *testing.T) {
	m := load(t, sheltersMapping)
	for text, want := range map[string]string{
		"":                                    "the file is empty",
		"id,free beds,updated,lat,lon\n,,,,":  "it has no rows",
		`{"features": []}`:                    "it has no rows",
		`{"sites": [{"id": 1}]}`:              `set rows to one of ["sites"]`,
		`[{"id": "1"}, {"id"`:                 "not valid JSON",
		`{"features": [{"id": "1"}]`:          "not valid JSON",
		`[{"id": 1, "free beds": 1}]`:         `no row has the field "updated"`,
		"\xd0\xcf\x11\xe0":                    "save it as .xlsx",
		"PK\x03\x04":                          "workbook",
		edit("1200", "", ",0,", ",,"):         "none of its 3 rows has a value",
		edit("free beds", "beds"):             `has ["free beds"]; the nearest has "id, beds,`,
		edit("lon\n", "lon,LAT\n"):            `more than one column "lat"`,
		edit("É", "\xc9"):                     "row 3: id: \"\ufffdcole\" has bytes that are not text",
		"Title\n\n" + edit("1200", "1.000"):   `row 4: free beds: "1.000" could be a fraction or thousands`,
		edit("1200", "1,200"):                 "row 2: it has 6 cells where the header has 5",
		edit("École,0", "École,1,000"):        "row 3: it has 6 cells",
		clean + "8,12":                        "row 5: it has 2 cells",
		edit("École", `"École`):               "row 3: extraneous or missing \"",
		edit("1200", "-1"):                    "not a count",
		edit("1200", "#REF!"):                 "spreadsheet's error",
		edit("007", "7.0"):                    "rewritten as a number",
		edit("007", "1.2E+15"):                "rewritten as a number",
		edit("007", ""):                       "names no thing",
		edit("007", strings.Repeat("7", 2e3)): "row 2: thing: is 2008 bytes long",
		clean + "Total,1200,,38,-77":          "row 5: it is named like a row of totals, but has a place",
		clean + "Annex":                       "row 5: it has 1 cells",
		edit("38.91", "38.91 W"):              "is not decimal degrees",
		edit("9,,", "École,4,"):               `row 3: row 4 is also "shelter/École"`,
		edit("2026-01-02", "31/01/2026"):      `set dates = "day-first" or "month-first"`,
		edit("2026-01-02", "1/2/26"):          "four-digit year",
		edit("2026-01-02 14:30", "46024.6"):   "is a number, not a date",
		edit("2026-01-02 14:30", ""):          "row 2 has no time",
		edit(" 14:30", ""):                    "has no time of day",
		edit("14:30", "14:30 EST"):            "not an offset",
		edit("2026-01-02", "2126-01-02"):      "in the future",
		edit("01-02 14:30", "11-01 01:30"):    "came twice",
		edit("01-02 14:30", "03-08 02:30"):    "never came",
		edit("38.91", "138.91"):               "lat: \"138.91\" is not decimal degrees",
		edit("38.91", ""):                     "lat: \"\" is not decimal degrees",

		clean + `"` + strings.Repeat("x\n", 5<<20): "is a quote left open?",
	} {
		if got := said(t, write(t, "list", text), fileimport.Options{Mapping: m}); !strings.Contains(got, want) {
			t.Errorf("%.200q gave %.300q, want %q", text, got, want)
		}
	}
	if got := said(t, write(t, "list", clean), fileimport.Options{}); !strings.Contains(got, "needs a mapping") {
		t.Errorf("with no mapping: %s", got)
	}
}

func TestWorkbooksKeepWhatCellsShowAndHold(t *testing.T) {
	book := excelize.NewFile()
	must := func(errs ...error) {
		t.Helper()
		if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
			t.Fatal(errs[i])
		}
	}
	format := func(cell, code string) error {
		style, err := book.NewStyle(&excelize.Style{CustomNumFmt: &code})
		must(err)
		return book.SetCellStyle("Sites", cell, cell, style)
	}
	_, err := book.NewSheet("Sites")
	must(err, book.SetCellValue("Sheet1", "A1", "Read me first"), book.SetCellValue("Sites", "A1", "Shelters"),
		book.SetSheetRow("Sites", "B3", &[]any{"ID", "Free beds", "Updated", "Lat", "Lon"}),
		book.SetSheetRow("Sites", "B4", &[]any{7, 1200, time.Date(2026, 1, 2, 14, 30, 0, 0, time.UTC), 38.91, -77.04}),
		book.SetSheetRow("Sites", "B6", &[]any{"École", 0, "2026-07-31 09:05"}),
		format("B4", "000"), format("C4", "#,##0"), format("D4", "dd/mm/yy hh:mm"), format("E4", "0"))
	path, o := filepath.Join(t.TempDir(), "list.xlsx"), fileimport.Options{Mapping: load(t, sheltersMapping)}
	expect := func(want string) {
		t.Helper()
		if must(book.SaveAs(path)); !strings.Contains(said(t, path, o), want) {
			t.Errorf("got %s\nwant %s", said(t, path, o), want)
		}
		book, err = excelize.OpenFile(path) // one that has been saved puts new values in the wrong cells
		must(err)
	}
	expect(cleanResult)
	must(book.SetSheetRow("Sites", "B7", &[]any{"Annex", 4}), book.MergeCell("Sites", "D6", "D7"))
	expect("shelter/Annex free_beds=4 2026-07-31T13:05:00Z")
	must(book.SetCellValue("Sites", "C7", nil), book.SetCellFormula("Sites", "C7", "200-80"))
	expect("row 7: free beds: its formula has never been worked out")
	must(book.SetCellValue("Sites", "C7", 0), book.SetCellFormula("Sites", "C7", "200-80"), book.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: new(true)}))
	expect("row 7: free beds: its formula's result may be out of date")
	must(book.SetCellFormula("Sites", "C7", "80-80"))
	expect("row 7: free beds: its formula's result may be out of date")
	must(book.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: new(false)}))
	expect("shelter/Annex free_beds=0")
	must(book.SetCellValue("Sites", "C6", time.Date(2026, 1, 2, 0, 0, 0, 0, time.UTC)))
	expect("is a date, not a number")
	must(book.SetSheetRow("Sheet1", "A2", &[]any{"ID", "Free beds", "Updated", "Lat", "Lon"}))
	expect(`sheets "Sheet1" and "Sites" both have the columns`)
}

func TestThingsNamedLikeTotalsAreKept(t *testing.T) {
	got := said(t, write(t, "list", clean+"Total Wine,7,2026-07-31 09:05,,\nAll Saints,1207,2026-07-31 09:05,38,-77\n"), fileimport.Options{Mapping: load(t, sheltersMapping)})
	if !strings.Contains(got, "Total Wine free_beds=7 ") || !strings.Contains(got, "All Saints free_beds=1207 ") {
		t.Error(got)
	}
}

// The files here are made up, in the columns of the feeds that the examples are for.
func TestExampleMappings(t *testing.T) {
	const folder, asOf = "../../../examples/mappings/", "2026-05-01T00:00:00Z"
	cases := map[string]struct{ text, asOf, want string }{
		"own-shelters": {"Site,Status,Free beds,Updated,Latitude,Longitude\n007,OPEN,,2026-05-01 00:00Z,,\n7,Full,,2026-05-01 00:00Z,,\n", "",
			`shelter/9 status="open" T|shelter/county-7 status="full" T`},
		"fema-shelters": {`[{"SHELTER_ID": 5, "SHELTER_NAME": " ", "SHELTER_STATUS": "OPEN", "EVACUATION_CAPACITY": null, "TOTAL_POPULATION": 0,
			"LATITUDE": null, "LONGITUDE": null, "bbox": [-82, 27, -81, 28]}]`, asOf,
			`shelter/fema-5 population=0 T|shelter/fema-5 status="open" T @[-81.5,27.5]}`},
		"japan-shelters": {"ID,名称,人数_5月1日時点,緯度,経度,想定収容人数\nA1,公民館,１２,37,137,\n", "2026-05-01 09:00",
			`shelter/nanao-A1 name="公民館" T @[137,37]}|shelter/nanao-A1 population=12 T`},
		"nbi-bridges": {"STATE_CODE_001,STRUCTURE_NUMBER_008,FACILITY_CARRIED_007,LAT_016,LONG_017,OPEN_CLOSED_POSTED_041\n" +
			"01,0042   ,'MILL ROAD ',32300000,086150900,P\n01,0043,'',32990000,0,K\n01,0044,'',0,0,B\n", asOf,
			`bridge/nbi-01/0042 name="MILL ROAD" T|bridge/nbi-01/0042 status="restricted" T @[-86.2525,32.5]}|bridge/nbi-01/0043 status="closed" T|bridge/nbi-01/0044 status="restricted" T`},
		"road-closures": {`{"features": [{"properties": {"road_id": "HILL ROAD", "road_status": "Road Closed", "gps_lat": -35.10, "gps_lon": 173.5},
			"geometry": {"coordinates": [173.50, -35.1], "type": "Point"}}], "metadata": {"data_freshness_utc": "` + asOf + `"}}`, "",
			`road/fndc-HILL ROAD/-35.1/173.5 status="closed" T @[173.5,-35.1]}`},
		"mqtt-gauges": {`{"$topic": ["gauges", "7", "up"], "ts": 1777593600, "depth": 180}`, "", `gauge/7 water_depth_cm=180 T`},
		"outages-fpl": {`{"outages": [{"County Name": "Pine", "Customers Out": "1,024", "Customers Served": "1,000,000"}]}`, asOf,
			`outage/fpl-Pine customers_out=1024 T|outage/fpl-Pine customers_served=1000000 T`},
		"outages-sceg": {`[{"FIPS": "003", "NAME": null, "NO_OUTAGES": 0, "NO_CUSTOMERS": null}]`, asOf, `outage/sceg-003 customers_out=0 T`},
		"outages-pge": {`[{"outageNumber": "8", "lastUpdateTime": "1777593600", "outageStartTime": "1777590000", "estCustAffected": "",
			"regionName": "", "latitude": "37.5", "longitude": "-122"}]`, fileimport.Now, `outage/pge-8 began="2026-04-30T23:00:00Z" T @[-122,37.5]}`},
		"open511": {`{"events": [{"id": "x/1", "status": "ACTIVE", "updated": "2026-04-30T17:00:00-07:00", "event_type": null, "severity": null,
			"geography": null, "roads": [{"name": "A", "state": "CLOSED"}, {"name": "B"}]}]}`, fileimport.Now,
			`road-event/x/1 event_status="active" T|road-event/x/1 road="A, B" T|road-event/x/1 road_state="CLOSED" T`},
		"wzdx": {`{"feed_info": {"update_date": "` + asOf + `"}, "features": [{"id": "d", "geometry": null, "properties": {"start_date": null, "end_date": null,
			"core_details": {"event_type": "detour", "road_names": ["A", "B"], "direction": null}}}]}`, "",
			`road-event/wzdx-d event_type="detour" T|road-event/wzdx-d road="A, B" T`},
	}
	if paths, _ := filepath.Glob(folder + "*.toml"); len(paths) != len(cases) {
		t.Errorf("%d examples, but %d cases", len(paths), len(cases))
	}
	short := strings.NewReplacer("\n", "|", " "+asOf, " T", `{"type":"Point","coordinates":`, "@")
	for name, c := range cases {
		m, err := mapping.Load(folder + name + ".toml")
		if err != nil {
			t.Fatal(err)
		}
		path := write(t, "feed", c.text)
		if got := short.Replace(said(t, path, fileimport.Options{Mapping: m, AsOf: c.asOf})); got != c.want {
			t.Errorf("%s gave\n%s, want\n%s", name, got, c.want)
		}
		if got := said(t, path, fileimport.Options{Mapping: m}); c.asOf != "" && !strings.Contains(got, "--as-of") {
			t.Errorf("%s was dated by a guess: %s", name, got)
		}
	}
}

func TestMappingErrorsNameTheLine(t *testing.T) {
	crosswalk := write(t, "ids.csv", "id,thing\n1,shelter/1\n1,shelter/2\n")
	for _, c := range [][3]string{
		{"format = 1", "format = 2", "line 1: format is 2"},
		{`"self"`, `"fema"`, "line 3: issuer must be"},
		{`missing = "unchanged"`, "", "missing is missing"},
		{`prefix =`, `prefx =`, `line 6: "prefx" is not a setting`},
		{`id = "id"`, "", "line 5: id is missing"},
		{`id = "id"`, "id = 'id'\ncrosswalk = '" + crosswalk + "'", `row 3: "1" is both`},
		{"America/New_York", "Eastern", "line 10: zone must be"},
		{`"5m"`, "5", "line 11: accuracy must be"},
		{`latitude = "lat"`, "", "line 12: location needs both"},
		{`"count"`, `"integer"`, `line 18: type is "integer"`},
		{`"count"`, "'count'\ngone = 0", `line 19: gone needs missing = "gone"`},
		{`"count"`, `"count`, "line 18: "},
	} {
		_, err := mapping.Load(write(t, "m.toml", strings.Replace(sheltersMapping, c[0], c[1], 1)))
		if err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%s: got %v, want %q", c[1], err, c[2])
		}
	}
}
